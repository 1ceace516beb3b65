// Compares what a cluster answered with the oracle.
#pragma once

#include <map>
#include <vector>

#include "graph/parallel_for.h"
#include "graph/query.h"
#include "verify/history.h"

namespace spantree::verify {

// results[i] answers queries[i].
struct Answers {
  std::vector<Query> queries;
  std::vector<QueryResult> results;
};

struct Observations {
  void AddAnswers(std::span<const Query> queries, const QueryResults& results);

  std::map<Version, Answers> answers;
  // An export taken after the last acknowledgement.
  Version export_version;
  std::vector<Link> exported_links;
  // If set, it replaces `exported_links`: the sum of their HashLink values.
  std::optional<uint64_t> export_checksum;
};

uint64_t HashLink(const Link& link);

struct VerifierOptions {
  // Answers are checked at the last version and at no more than this many earlier ones, spread over
  // the run. Each costs one pass over the links.
  size_t max_version_count = 32;
  size_t thread_count = GetCoreCount();
};

struct VerifierReport {
  Version last_version;
  TreeSummary summary;  // At last_version.
  // These three count only versions before last_version, which were sampled under load.
  uint64_t sampled_answer_count = 0;
  uint64_t checked_answer_count = 0;
  uint64_t checked_version_count = 0;
  uint64_t final_answer_count = 0;
};

// Throws VerificationFailure, naming a discrepancy, if there is one or if no answer is at the last
// version.
VerifierReport VerifyObservations(History history, Observations observations,
                                  const VerifierOptions& options);

}  // namespace spantree::verify
