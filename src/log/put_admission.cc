#include "log/put_admission.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "graph/update.h"

namespace spantree {
namespace {

constexpr size_t kMaxRequestCount = 1 << 18;        // 6 MiB.
constexpr uint64_t kMinUpdatesPerRequest = 10'000;  // Even the fullest node can delete links.

Error MakePendingPutsError(NodeId node, uint64_t pending_count) {
  return {wire::OVERLOADED,
          fmt::format("further puts might not fit into the memory of node {} until it has applied "
                      "the {} earlier ones; if this persists, give that node more memory",
                      node, pending_count)};
}

Error MakeUnavailableReplicaError(NodeId node, uint64_t put_count) {
  return {
      wire::OVERLOADED,
      fmt::format("node {} lags or does not report, and its last report had the memory for only "
                  "{} puts; if this persists, give that node more memory",
                  node, put_count)};
}

// The clients of release 0.2.0 recognize it by the words "smaller request".
Error MakeSizeRefusal(std::string_view request_size, NodeId node, uint64_t max_count) {
  return {wire::MEMORY_FULL,
          fmt::format("the request has {}, but node {} has the memory for {} at once; give it more "
                      "memory, or send smaller requests (--batch-rows)",
                      request_size, node, max_count),
          /*is_size_refusal=*/true};
}

// The most puts that `budget` has the memory for, in the proportions of `counts`.
uint64_t FindMaxPutCount(const PutBudget& budget, const UpdateCounts& counts) {
  const auto fits = [&](const UpdateCounts& scaled) { return budget.HasMemoryFor(scaled); };
  return counts.ScaleTo(FindMaxUpdateCount(counts, fits)).put_count;
}

}  // namespace

Error MakeMovingReplicaError(NodeId node) {
  return {wire::OVERLOADED,
          fmt::format("node {} lacks the memory for further puts until a replica has moved to "
                      "another node",
                      node)};
}

std::optional<Error> PutAdmission::CheckPuts(const UpdateCounts& request, const LogHeader& last,
                                             Version gap_end) const {
  if (request.put_count == 0) return std::nullopt;
  bool is_complete = limit_.is_complete;
  for (const PutBudget& budget : limit_.budgets) {
    // A budget from before a version gap is as good as none.
    if (budget.accounted_version < gap_end) {
      is_complete = false;
      continue;
    }
    const UpdateCounts pending = CountUpdatesAfter(budget.accounted_version, last.version);
    if (budget.HasMemoryFor(pending + request)) continue;
    if (budget.is_losing_replica) return MakeMovingReplicaError(budget.node);
    // The budget of a silent replica expires, and then the same request is accepted.
    if (!budget.is_serving)
      return MakeUnavailableReplicaError(budget.node, FindMaxPutCount(budget, pending + request));
    // The report may include the memory that the epochs of the pending puts will release.
    if (budget.compute_bytes(request) <= budget.byte_count + budget.compute_bytes(pending))
      return MakePendingPutsError(budget.node, pending.put_count);
    return MakeSizeRefusal(fmt::format("{} puts", request.put_count), budget.node,
                           FindMaxPutCount(budget, request));
  }
  if (is_complete) return std::nullopt;
  const UpdateCounts pending = CountUpdatesWithoutEpoch(last, gap_end);
  for (const PutBudget& budget : limit_.fallback_budgets) {
    if (!budget.HasMemoryFor(pending + request))
      return MakePendingPutsError(budget.node, pending.put_count);
  }
  return std::nullopt;
}

std::optional<Error> PutAdmission::CheckRequestSize(const UpdateCounts& request,
                                                    const LogHeader& last, Version gap_end) const {
  const uint64_t update_count = request.update_count;
  if (update_count <= kMinUpdatesPerRequest) return std::nullopt;
  // The nodes' reserves allow for a batch behind any backlog.
  const bool is_batch = update_count <= kUpdatesPerBatch;
  std::optional<Error> refusal;
  uint64_t max_count = update_count;
  NodeId smallest_node = 0;
  for (const EpochBudget& budget : limit_.epoch_budgets) {
    const auto fits = [&](const UpdateCounts& counts) { return budget.has_memory_for(counts, {}); };
    if (!budget.accounted_version) {
      if (is_batch || fits(request)) continue;
      refusal = {wire::OVERLOADED,
                 fmt::format("node {} has not reported the free memory for {} updates at once",
                             budget.node, update_count)};
      continue;
    }
    const UpdateCounts pending =
        is_batch ? UpdateCounts()
                 : CountUpdatesAfter(std::max(*budget.accounted_version, gap_end), last.version);
    if (budget.has_memory_for(request, pending)) continue;
    const uint64_t count = std::max(FindMaxUpdateCount(request, fits), kMinUpdatesPerRequest);
    // The report may include the memory that the epochs of the pending updates will release.
    if (update_count <= count + pending.update_count) {
      refusal = {wire::OVERLOADED,
                 fmt::format("{} updates at once might not fit into the memory of node {} until it "
                             "has applied the {} earlier ones",
                             update_count, budget.node, pending.update_count)};
    } else if (count < max_count) {
      max_count = count;
      smallest_node = budget.node;
    }
  }
  if (max_count == update_count) return refusal;
  return MakeSizeRefusal(fmt::format("{} updates", update_count), smallest_node, max_count);
}

bool PutAdmission::AwaitsOnlyReports(const UpdateCounts& request, const LogHeader& last,
                                     Version gap_end, bool is_waiting) const {
  const std::optional<Error> refusal = CheckPuts(request, last, gap_end);
  if (!refusal || (refusal->code != wire::OVERLOADED && !is_waiting)) return false;
  for (const PutBudget& budget : limit_.budgets) {
    if ((budget.is_losing_replica || !budget.is_serving) &&
        !budget.HasMemoryFor(CountUpdatesAfter(budget.accounted_version, last.version) + request))
      return false;
  }
  const UpdateCounts pending = CountUpdatesWithoutEpoch(last, gap_end);
  // A report from during an epoch has too low a budget, which the next one corrects. So the current
  // budgets decide only if the backlog is at least as large as the request.
  if (pending.put_count < request.put_count) return true;
  const auto is_sufficient = [&](const PutBudget& budget) {
    return budget.HasMemoryFor(pending + request);
  };
  return std::ranges::all_of(limit_.budgets, is_sufficient) &&
         (limit_.is_complete || std::ranges::all_of(limit_.fallback_budgets, is_sufficient));
}

bool PutAdmission::HasMemoryForBulkRun(const LogHeader& last) const {
  return limit_.bulk_run_budgets &&
         std::ranges::all_of(*limit_.bulk_run_budgets, [&](const PutBudget& budget) {
           return budget.compute_bytes(CountUpdatesAfter(budget.accounted_version, last.version)) <
                  budget.byte_count;
         });
}

void PutAdmission::RecordRequest(const LogHeader& entry, const UpdateCounts& request) {
  if (std::exchange(slot_count_, limit_.slot_count) != limit_.slot_count) {
    totals_.other_slot_put_count = 0;
    for (Request& earlier : requests_) earlier.earlier_totals.other_slot_put_count = 0;
  }
  if (request.slot_put_count == request.update_count) return;
  if (requests_.size() == kMaxRequestCount) requests_.pop_front();
  requests_.push_back({entry.version, totals_});
  totals_.non_put_count += request.update_count - request.put_count;
  totals_.other_slot_put_count += request.put_count - request.slot_put_count;
}

UpdateCounts PutAdmission::CountUpdatesAfter(Version version, Version last_version) const {
  UpdateCounts counts = UpdateCounts::MakeWorstCase(last_version - std::min(version, last_version));
  const auto first = std::ranges::upper_bound(requests_, version, {}, &Request::last_version);
  if (first == requests_.end()) return counts;
  const Totals& earlier = first->earlier_totals;
  counts.put_count -= std::min(counts.put_count, totals_.non_put_count - earlier.non_put_count);
  const uint64_t other_count = slot_count_ == limit_.slot_count
                                   ? totals_.other_slot_put_count - earlier.other_slot_put_count
                                   : 0;
  counts.slot_put_count = counts.put_count - std::min(counts.put_count, other_count);
  return counts;
}

UpdateCounts PutAdmission::CountUpdatesWithoutEpoch(const LogHeader& last, Version gap_end) const {
  return CountUpdatesAfter(std::max(last.epoch_version, gap_end), last.version);
}

}  // namespace spantree
