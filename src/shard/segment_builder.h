// Builds the one segment of a whole slot from scratch. Inserting its links batch by batch would
// merge and index each of them many times.
#pragma once

#include <vector>

#include "graph/large_vector.h"
#include "shard/segment.h"

namespace spantree {

using LinkBlock = UninitializedVector<Link>;

// Of the links with one id, the last is kept. The labels are zero, and there is no id index, so a
// store of it can only take snapshots. Runs on the compute threads.
Segment BuildUnlabelledSegment(std::vector<LinkBlock> blocks);

// Divides a labelled segment into the parts of a store's base, and builds their range indexes.
std::vector<Segment> BuildBaseParts(Segment segment);

}  // namespace spantree
