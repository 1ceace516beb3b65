// Stores the node's cluster map, the history of its Witness and the outages, on the gateway's
// thread. It rewrites the files of the map and the history if its scrub finds them corrupt.
//
// A node that has started with an empty directory has its id and map from a seed, whose disk may be
// old. It stores them only once a leader has confirmed them, so a membership file implies a
// confirmed Witness, unless the file is a copy. A copy is replaced only after a confirmation too.
#pragma once

#include "cluster/topology/service_context.h"
#include "io/scrubber.h"

namespace spantree {

class MembershipStore {
 public:
  MembershipStore(ServiceContext& service, NodeContext& context);

  // Call it periodically. A failed write is repeated by the next call.
  void StoreChanges();
  // Call it after each reply of the controller.
  void ConfirmWitness();
  uint64_t GetStoredIndex() const { return stored_history_.last_position().index(); }
  bool HasStoredMap() const { return stored_placement_ != nullptr; }
  bool HasUnstoredMap() const {
    return context_.witness.is_confirmed() && stored_placement_ != context_.map.GetPlacement();
  }
  bool is_confirming_removal() const { return is_confirming_removal_; }
  // The last write of a file has failed, or has not returned for a long time.
  bool HasStorageFailure() const;
  void FillReport(wire::ServiceReport& report) const;

 private:
  enum class Confirmation : uint8_t { kNotStarted, kReadingBounds, kAwaitingMap };

  void StartScrubber();
  void StoreOutages();
  void ConfirmRemoval();
  void LogWriteFailure(const Error& error);

  ServiceContext& service_;
  NodeContext& context_;
  Confirmation confirmation_ = Confirmation::kNotStarted;
  // In this boot, whose first write repairs any damage.
  std::shared_ptr<const wire::Placement> stored_placement_;
  wire::History stored_history_;
  uint64_t stored_reset_count_ = 0;
  bool has_history_file_ = false;  // This boot has written it.
  bool has_corrupt_file_ = false;  // And no rewrite has started since.
  bool is_storing_ = false;
  bool has_failed_state_write_ = false;
  bool is_confirming_removal_ = false;
  std::string stored_outages_ = context_.status.GetOutages();
  bool is_storing_outages_ = false;
  bool has_failed_outage_write_ = false;
  TimePoint next_warning_time_;
  std::optional<Scrubber> scrubber_;
};

}  // namespace spantree
