// Builds the base of a whole slot from scratch (shard/base_layout.h). Inserting its links batch by
// batch would merge and index each of them many times. Both functions run on the compute threads.
#pragma once

#include <vector>

#include "graph/large_vector.h"
#include "shard/segment.h"

namespace spantree {

using LinkBlock = UninitializedVector<Link>;

// Returns at least one part. Of the links with one id, the last is kept. The labels are zero.
std::vector<Segment> BuildUnlabelledParts(std::vector<LinkBlock> blocks);

// Builds the range indexes of labelled parts.
void IndexParts(std::span<Segment> parts);

}  // namespace spantree
