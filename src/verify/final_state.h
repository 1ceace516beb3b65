// A cluster's final state as a small text file, so that a run can be verified on another machine
// and after the cluster is gone. The tree is represented by a checksum of its links.
#pragma once

#include <istream>
#include <string>

#include "verify/verifier.h"

namespace spantree::verify {

// Queries and their results on two lines, as bodies of POST /v1/queries.
std::string FormatAnswers(std::span<const Query> queries, const QueryResults& results);
void ReadAnswers(std::istream& input, Observations& observations);

// `observations` has the exported links.
std::string FormatFinalState(const Observations& observations);
// Throws InputError for a malformed file.
void ReadFinalState(std::istream& input, Observations& observations);

}  // namespace spantree::verify
