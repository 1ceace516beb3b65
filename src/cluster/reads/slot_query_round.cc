#include "cluster/reads/slot_query_round.h"

#include "cluster/epoch/cell_directory.h"

namespace spantree {
namespace {

constexpr Duration kHedgeDelay = std::chrono::milliseconds(50);
constexpr Duration kMaxHedgeDelay = std::chrono::milliseconds(200);
constexpr Duration kSearchRequestInterval = std::chrono::milliseconds(200);
// Each plan pins a view.
constexpr size_t kMaxPlanCount = 32;
// The origin can be many epochs behind the cells.
constexpr size_t kMaxResultEpochCount = 256;

}  // namespace

void SlotQueryRound::StartQuery() {
  member_.runtime().Schedule(kSlotRoundTimeout, lifetime_.Guard([this] {
    CompleteQuery(
        Error{wire::UNAVAILABLE, fmt::format("the slots did not finish their searches within {} "
                                             "ms; retry, or ask for fewer tolerances",
                                             kSlotRoundTimeout / std::chrono::milliseconds(1))});
  }));
  StartLookups();
}

void SlotQueryRound::StartLookups() {
  phase_lifetime_.Renew();
  outcome_.reset();
  query_.clear_search_epoch_id();
  query_.clear_searches();
  query_.set_id(member_.runtime().GetRandom() | 1);
  member_.runtime().Schedule(kSlotLookupTimeout,
                             phase_lifetime_.Guard([this] { HandleLookupTimeout(); }));
  auto send_query = phase_lifetime_.Guard([this] { RepeatQuery(kHedgeDelay); });
  HandleProgress();  // Completes the round if the answer needs no slot.
  send_query();
}

void SlotQueryRound::SendQuery(const wire::SlotQuery& query) {
  wire::Message message;
  *message.mutable_cluster()->mutable_slot_query() = query;
  for (const NodeId node : recipients_) {
    member_.rpc().Send({node, ServiceKind::kForest}, message);
  }
}

void SlotQueryRound::RepeatQuery(Duration delay) {
  // Shards whose cells have all failed poll the other forest replicas.
  for (const NodeId node : member_.placement().forest().nodes()) {
    if (!query_.hedged_slots().empty() || member_.layout().IsCell(node)) recipients_.insert(node);
  }
  SendQuery(query_);
  member_.runtime().Schedule(delay, phase_lifetime_.Guard([this, delay] {
    HedgeMissingSlots(delay);
    RepeatQuery(2 * delay);
  }));
}

// After kMaxHedgeDelay all slots count as missing: the best epoch may be one that cannot complete.
void SlotQueryRound::HedgeMissingSlots(Duration delay) {
  std::set<Slot> slots;
  for (const auto& [slot, task] : plans_.back().second.tasks) slots.insert(slot);
  const auto best = std::ranges::max_element(
      results_, {}, [](const auto& entry) { return entry.second.slots_size(); });
  if (best != results_.end() && delay <= kMaxHedgeDelay) {
    for (const auto& reply : best->second.slots()) {
      if (reply.first_version() <= query_.first_version()) slots.erase(reply.slot());
    }
  }
  slots.insert(query_.hedged_slots().begin(), query_.hedged_slots().end());
  query_.mutable_hedged_slots()->Assign(slots.begin(), slots.end());
}

void SlotQueryRound::HandleProgress() {
  if (outcome_) return;
  const std::string epoch_id = GetEpochId(query_, *replica_.view());
  if (!plans_.empty() && plans_.back().first == epoch_id) return;
  if (plans_.size() == kMaxPlanCount) plans_.pop_front();
  plans_.emplace_back(epoch_id, SlotQueryPlan(query_, replica_.view(), member_.slot_count()));
  if (auto outcome = FindOutcome(epoch_id, /*is_final=*/false))
    CompleteLookups(std::move(*outcome));
}

void SlotQueryRound::HandleCellResult(const wire::SlotQueryResult& result) {
  const std::string& epoch_id = result.epoch_id();
  if (result.query_id() != query_.id()) return;
  if (outcome_) return HandleSearchResult(result);
  if (results_.size() >= kMaxResultEpochCount && !results_.contains(epoch_id)) return;
  MergeSlotQueryResults(result, results_[epoch_id]);
  if (auto outcome = FindOutcome(epoch_id, /*is_final=*/false))
    CompleteLookups(std::move(*outcome));
}

void SlotQueryRound::HandleLookupTimeout() {
  if (auto outcome = FindOutcome(plans_.back().first, /*is_final=*/true)) {
    return CompleteLookups(std::move(*outcome));
  }
  CompleteQuery(
      Error{wire::UNAVAILABLE,
            fmt::format("the query needs {} slots, and not all of them answered at one version "
                        "within {} ms",
                        plans_.back().second.tasks.size(),
                        kSlotLookupTimeout / std::chrono::milliseconds(1))});
}

std::optional<SlotQueryOutcome> SlotQueryRound::FindOutcome(const std::string& epoch_id,
                                                            bool is_final) const {
  const auto plan =
      std::ranges::find_if(plans_, [&](const auto& entry) { return entry.first == epoch_id; });
  if (plan == plans_.end()) return std::nullopt;
  const auto& [analysis, tasks] = plan->second;
  const auto entry = results_.find(epoch_id);
  const wire::SlotQueryResult& merged =
      entry == results_.end() ? wire::SlotQueryResult::default_instance() : entry->second;
  if (std::cmp_less(merged.slots_size(), tasks.size())) return std::nullopt;

  using SlotResult = wire::SlotQueryResult::Slot;
  std::map<Slot, std::map<NodeId, const SlotResult*>> replies;
  for (const SlotResult& reply : merged.slots()) replies[reply.slot()][reply.node()] = &reply;
  if (replies.size() < tasks.size()) return std::nullopt;

  SlotQueryOutcome outcome{
      analysis, merged, {query_.hedged_slots().begin(), query_.hedged_slots().end()}};
  outcome.result.clear_slots();
  for (const auto& [slot, task] : tasks) {
    const auto& replicas = member_.placement().slots(static_cast<int>(slot)).nodes();
    const std::map<NodeId, const SlotResult*>& by_node = replies.at(slot);
    const SlotResult& best = *std::ranges::min_element(by_node, {}, [](const auto& reply) {
                                return reply.second->first_version();
                              })->second;
    if (best.first_version() > query_.first_version() && !is_final &&
        std::cmp_less(by_node.size(), replicas.size())) {
      return std::nullopt;
    }
    *outcome.result.add_slots() = best;
    if (by_node.contains(replicas[0])) outcome.late_slots.erase(slot);
  }
  return outcome;
}

void SlotQueryRound::CompleteLookups(SlotQueryOutcome outcome) {
  if (outcome.analysis.cuts().links.empty()) return CompleteQuery(std::move(outcome));
  phase_lifetime_.Renew();
  plans_.clear();
  results_.clear();
  query_.set_search_epoch_id(outcome.result.epoch_id());
  for (const auto& reply : outcome.result.slots()) {
    search_contact_times_[reply.slot()] = member_.runtime().GetTime();
  }
  outcome_ = std::move(outcome);
  RequestSearches();
}

void SlotQueryRound::RequestSearches() {
  query_.clear_searches();
  for (const auto& [slot, contact_time] : search_contact_times_) {
    if (member_.runtime().GetTime() - contact_time >= kSlotContactTimeout) return StartLookups();
    wire::SlotQuery::Search& search = *query_.add_searches();
    search.set_slot(slot);
    search.set_node(outcome_->result.slots(static_cast<int>(slot)).node());
  }
  SendQuery(query_);
  member_.runtime().Schedule(kSearchRequestInterval,
                             phase_lifetime_.Guard([this] { RequestSearches(); }));
}

void SlotQueryRound::HandleSearchResult(const wire::SlotQueryResult& result) {
  if (result.epoch_id() != query_.search_epoch_id()) return;
  for (const auto& reply : result.slots()) {
    const auto entry = search_contact_times_.find(reply.slot());
    if (entry == search_contact_times_.end()) continue;
    if (reply.search_state() == wire::SlotQueryResult::NO_SNAPSHOT) return StartLookups();
    entry->second = member_.runtime().GetTime();
    if (reply.search_state() == wire::SlotQueryResult::FINISHED) search_contact_times_.erase(entry);
  }
  wire::SlotQueryResult certificate = result;
  certificate.clear_slots();
  MergeSlotQueryResults(certificate, outcome_->result);
  if (search_contact_times_.empty()) CompleteQuery(std::move(*outcome_));
}

void SlotQueryRound::CompleteQuery(Result<SlotQueryOutcome> outcome) {
  wire::SlotQuery cancellation;
  cancellation.set_id(query_.id());
  SendQuery(cancellation);
  std::exchange(callback_, nullptr)(std::move(outcome));
}

}  // namespace spantree
