#include "log/put_admission.h"

#include <fmt/format.h>

#include <algorithm>

#include "graph/update.h"

namespace spantree {
namespace {

constexpr size_t kMaxRequestCount = 1 << 18;        // 4 MiB.
constexpr uint64_t kMinUpdatesPerRequest = 10'000;  // Even the fullest node can delete links.

Error MakePendingPutsError(NodeId node, uint64_t pending_count) {
  return {wire::OVERLOADED,
          fmt::format("further puts might not fit into the memory of node {} until it has applied "
                      "the {} earlier ones; if this persists, give that node more memory",
                      node, pending_count)};
}

Error MakeUnavailableReplicaError(const PutBudget& budget) {
  return {
      wire::OVERLOADED,
      fmt::format("node {} lags or does not report, and its last report had the memory for only "
                  "{} puts; if this persists, give that node more memory",
                  budget.node, budget.put_count)};
}

}  // namespace

Error MakeMovingReplicaError(NodeId node) {
  return {wire::OVERLOADED,
          fmt::format("node {} lacks the memory for further puts until a replica has moved to "
                      "another node",
                      node)};
}

std::optional<Error> PutAdmission::CheckPuts(uint64_t put_count, const LogHeader& last,
                                             Version gap_end) const {
  if (put_count == 0) return std::nullopt;
  bool is_complete = limit_.is_complete;
  for (const PutBudget& budget : limit_.budgets) {
    // A budget from before a version gap is as good as none.
    if (budget.accounted_version < gap_end) {
      is_complete = false;
      continue;
    }
    const uint64_t pending_count = CountPutsAfter(budget.accounted_version, last.version);
    if (pending_count + put_count <= budget.put_count) continue;
    if (budget.is_losing_replica) return MakeMovingReplicaError(budget.node);
    // The budget of a silent replica expires, and then the same request is accepted.
    if (!budget.is_serving) return MakeUnavailableReplicaError(budget);
    // The report may include the memory that the epochs of the pending puts will release.
    if (put_count <= budget.put_count + pending_count)
      return MakePendingPutsError(budget.node, pending_count);
    return Error{wire::MEMORY_FULL,
                 fmt::format("the request has {} puts, but node {} has the memory for {} at once; "
                             "give it more memory, or send smaller requests (--batch-rows)",
                             put_count, budget.node, budget.put_count)};
  }
  if (is_complete) return std::nullopt;
  const uint64_t pending_count = CountPutsWithoutEpoch(last, gap_end);
  if (pending_count + put_count > limit_.fallback_put_count)
    return MakePendingPutsError(limit_.fallback_node, pending_count);
  return std::nullopt;
}

std::optional<Error> PutAdmission::CheckRequestSize(uint64_t update_count, uint64_t put_count,
                                                    const LogHeader& last, Version gap_end) const {
  if (update_count <= kMinUpdatesPerRequest) return std::nullopt;
  // The nodes' reserves allow for a batch behind any backlog.
  const bool is_batch = update_count <= kUpdatesPerBatch;
  std::optional<Error> refusal;
  uint64_t max_count = update_count;
  NodeId smallest_node = 0;
  for (const EpochBudget& budget : limit_.epoch_budgets) {
    if (is_batch && put_count >= update_count && budget.admits_put_batches) continue;
    if (!budget.accounted_version) {
      if (is_batch || budget.limit_update_count(update_count, {}) == update_count) continue;
      refusal = {wire::OVERLOADED,
                 fmt::format("node {} has not reported the free memory for {} updates at once",
                             budget.node, update_count)};
      continue;
    }
    const Version version = std::max(*budget.accounted_version, gap_end);
    PendingUpdates pending;
    if (!is_batch) {
      pending = {last.version - std::min(version, last.version),
                 CountPutsAfter(version, last.version)};
    }
    if (budget.limit_update_count(update_count, pending) == update_count) continue;
    const uint64_t count =
        std::max(budget.limit_update_count(update_count, {}), kMinUpdatesPerRequest);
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
  return Error{wire::MEMORY_FULL,
               fmt::format("the request has {} updates, but node {} has the memory for {} at once; "
                           "give it more memory, or send smaller requests (--batch-rows)",
                           update_count, smallest_node, max_count)};
}

bool PutAdmission::AwaitsOnlyReports(uint64_t put_count, const LogHeader& last, Version gap_end,
                                     bool is_waiting) const {
  const std::optional<Error> refusal = CheckPuts(put_count, last, gap_end);
  if (!refusal || (refusal->code != wire::OVERLOADED && !is_waiting)) return false;
  for (const PutBudget& budget : limit_.budgets) {
    const bool is_exceeded =
        CountPutsAfter(budget.accounted_version, last.version) + put_count > budget.put_count;
    if (budget.is_losing_replica || (is_exceeded && !budget.is_serving)) return false;
  }
  const uint64_t pending_count = CountPutsWithoutEpoch(last, gap_end);
  // A report from during an epoch has too low a budget, which the next one corrects. So the current
  // budgets decide only if the backlog is at least as large as the request.
  if (pending_count < put_count) return true;
  const auto is_sufficient = [&](uint64_t count) { return pending_count + put_count <= count; };
  return std::ranges::all_of(limit_.budgets, is_sufficient, &PutBudget::put_count) &&
         (limit_.is_complete || is_sufficient(limit_.fallback_put_count));
}

void PutAdmission::RecordRequest(const LogHeader& entry, uint64_t put_count) {
  if (put_count >= entry.update_count) return;
  if (requests_.size() == kMaxRequestCount) requests_.pop_front();
  requests_.push_back({entry.version, non_put_count_});
  non_put_count_ += entry.update_count - put_count;
}

uint64_t PutAdmission::CountPutsAfter(Version version, Version last_version) const {
  const uint64_t update_count = last_version - std::min(version, last_version);
  const auto first = std::ranges::upper_bound(requests_, version, {}, &Request::last_version);
  if (first == requests_.end()) return update_count;
  return update_count - std::min(update_count, non_put_count_ - first->earlier_non_put_count);
}

uint64_t PutAdmission::CountPutsWithoutEpoch(const LogHeader& last, Version gap_end) const {
  return CountPutsAfter(std::max(last.epoch_version, gap_end), last.version);
}

}  // namespace spantree
