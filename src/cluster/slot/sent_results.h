// Copies of the results that a node has sent for its primary slot in the current attempt. If their
// cell fails, the next one gets them without a second search, for which the node's searches in
// place of failed primaries would wait. An attempt determines its results, even after a merge.
#pragma once

#include <vector>

#include "graph/ids.h"
#include "io/runtime.h"

namespace spantree {

class SentResults {
 public:
  explicit SentResults(uint64_t memory_limit_bytes)
      : max_byte_count_(memory_limit_bytes / kMemoryPerCopiedByte) {}

  // Replaces the results of any other search.
  void AddResult(const wire::SlotResult& result, NodeId cell);
  // Returns all parts of the result for the slot and the attempt of `search`, if they were sent to
  // another node than `cell`. Otherwise it returns none.
  std::vector<wire::SlotResult> TakeResults(const wire::SlotResult& search, NodeId cell);
  // Frees the results of an attempt whose base precedes `epoch`.
  void DropResultsBefore(Epoch epoch);

 private:
  // The copies stay within the memory that a node keeps free.
  static constexpr uint64_t kMemoryPerCopiedByte = 256;

  bool HasPartOf(const wire::SlotResult& search) const;

  const uint64_t max_byte_count_;
  std::vector<wire::SlotResult> parts_;  // Of one search, in the order in which they were sent.
  NodeId cell_ = 0;
};

}  // namespace spantree
