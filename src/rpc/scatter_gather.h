// Gathers one result for each part of the hash space, from any replica that stores it. State
// machines without I/O: the owner sends the requests, keeps the results, and calls the Take
// function at GetDeadline().
//
// The origin's first request goes to the primaries. Once half of the results have arrived it hedges
// the missing slots, so that all their replicas answer. It retries until the results are complete,
// so any message may be lost, duplicated or reordered. A relay merges the results of its replicas.
#pragma once

#include <optional>
#include <set>
#include <span>
#include <vector>

#include "graph/slot.h"
#include "io/runtime.h"

namespace spantree {

enum class ReplicaRole : uint8_t { kPrimary, kSecondary };

// The origin of one request.
class ScatterGather {
 public:
  struct Timing {
    // The hedge follows the median result by this delay, plus this multiple of its latency.
    Duration min_hedge_delay{};
    double hedge_latency_factor = 0;
    Duration retry_interval{};
  };

  // Every replica of `missing_slots` is to answer.
  struct Request {
    std::vector<Slot> missing_slots;
    bool is_retry = false;  // It goes to every relay, and relays repeat the results that they have.
  };

  // The owner sends the first request at `now`.
  ScatterGather(Timing timing, TimePoint now, std::vector<Slot> required_slots = {kWholeHashSpace});

  // Accepts any valid slot. Returns false if earlier results contain all of it.
  bool AddResult(Slot slot, ReplicaRole role, TimePoint now);
  bool IsComplete() const;
  const SlotCoverage& coverage() const { return coverage_; }

  // TimePoint::max() once it is complete.
  TimePoint GetDeadline() const;
  // Makes the next retry due, because messages are known to be lost.
  void ExpireRetryTimer(TimePoint now) { retry_time_ = now; }
  // `slots` are those of the current cluster map.
  std::optional<Request> TakeDueRequest(std::span<const Slot> slots, TimePoint now);
  // Those of `slots` that overlap a required slot and are not covered.
  std::vector<Slot> ListMissingSlots(std::span<const Slot> slots) const;
  // The slots for which only secondaries have answered. The next request can hedge them at once.
  std::vector<Slot> ListLateSlots() const;

 private:
  Timing timing_;
  TimePoint start_time_;
  std::vector<Slot> required_slots_;
  SlotCoverage required_;
  SlotCoverage coverage_;
  std::map<Slot, bool> has_primary_result_;  // Of each slot with a result.
  std::optional<TimePoint> hedge_time_;      // TimePoint::max() after the hedge.
  TimePoint retry_time_;
};

// A relay of one request. It decides when the results so far are merged and forwarded: when all
// primaries, or all secondaries, that it has asked have answered. A straggler delays a result by at
// most `min_delay` plus half of that result's latency.
class GatherRelay {
 public:
  GatherRelay(Duration min_delay, TimePoint now) : min_delay_(min_delay), start_time_(now) {}

  void AwaitResult(Slot slot, ReplicaRole role) { awaited_slots_[role].insert(slot); }
  // The primary of `slot` has failed, so the results that wait for it are due.
  void StopAwaitingPrimary(Slot slot, TimePoint now);
  bool AwaitsResults(ReplicaRole role) const { return !awaited_slots_.at(role).empty(); }
  // Returns false if earlier results contain all of `slot`; the result is then not to be forwarded.
  bool AddResult(Slot slot, ReplicaRole role, TimePoint now);
  const SlotCoverage& coverage() const { return coverage_; }

  // TimePoint::max() while no result waits.
  TimePoint GetDeadline() const { return forwarding_time_; }
  // Returns true if the waiting results are to be forwarded now.
  bool TakeDueForwarding(TimePoint now);

 private:
  Duration min_delay_;
  TimePoint start_time_;
  std::map<ReplicaRole, std::set<Slot>> awaited_slots_ = {{ReplicaRole::kPrimary, {}},
                                                          {ReplicaRole::kSecondary, {}}};
  SlotCoverage coverage_;
  TimePoint forwarding_time_ = TimePoint::max();
};

}  // namespace spantree
