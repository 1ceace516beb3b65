#include "cluster/reads/analysis_server.h"

#include "cluster/codec/analysis_codec.h"
#include "cluster/reads/no_op_versions.h"
#include "forest/tree_path.h"
#include "graph/array_codec.h"

namespace spantree {
namespace {

constexpr size_t kMaxLongPathCount = 8;
constexpr size_t kMaxWaitingQueryCount = 512;
// The pause after a round, as a multiple of its time on the service threads, which leaves most of
// their time to epochs.
constexpr int kPauseFactor = 4;
constexpr Duration kMaxPause = std::chrono::milliseconds(500);

// Moves the elements of `source` that satisfy `predicate`, which is called once for each in order.
template <class List, class Predicate>
void SpliceIf(List& source, List& target, Predicate predicate) {
  for (auto next = source.begin(); next != source.end();) {
    const auto element = next++;
    if (predicate(*element)) target.splice(target.end(), source, element);
  }
}

std::string EncodeDistinctIds(std::vector<LinkId> ids) {
  std::ranges::sort(ids);
  ids.erase(std::ranges::unique(ids).begin(), ids.end());
  return EncodeArray(ids);
}

Error MakeTruncationError(const NoOpsQuery& query, Version first_retained_version) {
  return {
      wire::HISTORY_TRUNCATED,
      fmt::format("first_version {} is older than the retained no-ops, which start at version {}",
                  query.versions.first, first_retained_version)};
}

}  // namespace

void AnalysisServer::HandleRequest(const Caller& caller, const wire::AnalysisRequest& request) {
  AnalysisQuery query = DecodeAnalysisQuery(request);
  if (const auto* path = std::get_if<PathQuery>(&query)) return AnswerPath(caller, *path);
  if (const auto* no_ops = std::get_if<NoOpsQuery>(&query)) {
    const Version first_version = replica_.history().first_version() + 1;
    if (no_ops->versions.first < first_version) {
      return member_.rpc().ReplyWithError(caller, MakeTruncationError(*no_ops, first_version));
    }
  } else if (request.link_ids().empty()) {
    return SendResult(caller, {replica_.view()->GetVersion()});
  }
  if (waiting_queries_.size() >= kMaxWaitingQueryCount) return RefuseAsOverloaded(caller);
  waiting_queries_.push_back(
      {caller, std::move(query), member_.runtime().GetTime() + kSlotQueueTimeout});
  StartRound();
}

void AnalysisServer::HandleCellResult(const wire::SlotQueryResult& result) {
  if (round_) round_->HandleCellResult(result);
}

void AnalysisServer::HandleProgress() {
  if (round_) round_->HandleProgress();
}

void AnalysisServer::AnswerPath(const Caller& caller, const PathQuery& query) {
  const std::shared_ptr<const ForestView> view = replica_.view();
  const auto path = std::make_shared<std::optional<TreePath>>(
      FindTreePath(*view, query, kMaxForegroundPathLinkCount));
  const auto send_path = [this, caller, path, query, version = view->GetVersion()] {
    if (*path) return SendResult(caller, {version, std::move(**path)});
    member_.rpc().ReplyWithError(
        caller, {wire::TOO_LARGE,
                 fmt::format("the tree path has more than {} links at version {}; export the tree, "
                             "or divide the path at the link that path-max returns",
                             query.max_link_count, version)});
  };
  if (*path || query.max_link_count <= kMaxForegroundPathLinkCount) return send_path();
  const bool is_short = query.max_link_count <= kMaxShortPathLinkCount;
  size_t& path_count = is_short ? short_path_count_ : long_path_count_;
  if (path_count >= (is_short ? kMaxWaitingQueryCount : kMaxLongPathCount))
    return RefuseAsOverloaded(caller);
  ++path_count;
  member_.runtime().RunInBackground(
      is_short ? Lane::kQuery : Lane::kLongPath,
      [path, view, query] { *path = FindTreePath(*view, query, query.max_link_count); },
      lifetime_.Guard([&path_count, send_path] {
        --path_count;
        send_path();
      }));
}

void AnalysisServer::StartRound() {
  if (round_ || is_pausing_) return;
  const TimePoint now = member_.runtime().GetTime();
  for (; !waiting_queries_.empty() && waiting_queries_.front().deadline < now;
       waiting_queries_.pop_front()) {
    RefuseAsOverloaded(waiting_queries_.front().caller);
  }
  if (waiting_queries_.empty()) return;
  wire::SlotQuery query = std::holds_alternative<LinksQuery>(waiting_queries_.front().query)
                              ? TakeLinksQueries()
                              : TakeNoOpsQueries();
  query.mutable_hedged_slots()->Assign(late_slots_.begin(), late_slots_.end());
  round_ = std::make_unique<SlotQueryRound>(
      member_, replica_, std::move(query),
      [this](const Result<SlotQueryOutcome>& outcome) { FinishRound(outcome); });
  round_->StartQuery();
}

wire::SlotQuery AnalysisServer::TakeLinksQueries() {
  std::vector<LinkId> ids;
  std::vector<LinkId> tolerance_ids;
  SpliceIf(waiting_queries_, round_queries_, [&](const PendingQuery& pending) {
    const auto* links = std::get_if<LinksQuery>(&pending.query);
    if (links == nullptr || ids.size() + links->link_ids.size() > kMaxLinksPerQuery) return false;
    if (links->needs_tolerance) {
      if (tolerance_ids.size() + links->link_ids.size() > kMaxTolerancesPerQuery) return false;
      std::ranges::copy(links->link_ids, std::back_inserter(tolerance_ids));
    }
    std::ranges::copy(links->link_ids, std::back_inserter(ids));
    return true;
  });
  wire::SlotQuery query;
  query.set_link_ids(EncodeDistinctIds(std::move(ids)));
  query.set_tolerance_link_ids(EncodeDistinctIds(std::move(tolerance_ids)));
  return query;
}

wire::SlotQuery AnalysisServer::TakeNoOpsQueries() {
  VersionRange versions = std::get<NoOpsQuery>(waiting_queries_.front().query).versions;
  SpliceIf(waiting_queries_, round_queries_, [&](const PendingQuery& pending) {
    const auto* no_ops = std::get_if<NoOpsQuery>(&pending.query);
    if (no_ops == nullptr) return false;
    const VersionRange merged{std::min(versions.first, no_ops->versions.first),
                              std::max(versions.last, no_ops->versions.last)};
    if (merged.last - merged.first >= kMaxUpdatesPerRequest) return false;
    versions = merged;
    return true;
  });
  wire::SlotQuery query;
  query.set_first_version(versions.first.value);
  query.set_last_version(versions.last.value);
  return query;
}

void AnalysisServer::FinishRound(const Result<SlotQueryOutcome>& outcome) {
  const TimePoint start_time = member_.runtime().GetTime();
  round_.reset();
  if (!outcome) {
    for (const PendingQuery& pending : round_queries_) {
      member_.rpc().ReplyWithError(pending.caller, outcome.error());
    }
  } else if (std::holds_alternative<LinksQuery>(round_queries_.front().query)) {
    AnswerLinksQueries(*outcome);
  } else {
    AnswerNoOpsQueries(*outcome);
  }
  round_queries_.clear();
  if (outcome) late_slots_ = outcome->late_slots;
  const Duration foreground_duration = outcome
                                           ? Duration(outcome->result.foreground_microseconds()) +
                                                 (member_.runtime().GetTime() - start_time)
                                           : kMaxPause;
  is_pausing_ = true;
  member_.runtime().Schedule(std::min(kPauseFactor * foreground_duration, kMaxPause),
                             lifetime_.Guard([this] {
                               is_pausing_ = false;
                               StartRound();
                             }));
}

void AnalysisServer::AnswerLinksQueries(const SlotQueryOutcome& outcome) {
  std::string non_tree_links;
  for (const auto& slot : outcome.result.slots()) non_tree_links += slot.links();
  auto details = outcome.analysis.ComputeDetails(
      DecodeArray<Link>(non_tree_links), DecodeArray<CrossingLink>(outcome.result.certificate()));
  for (const PendingQuery& pending : round_queries_) {
    const auto& query = std::get<LinksQuery>(pending.query);
    AnalysisResult result{outcome.analysis.GetVersion()};
    for (const LinkId id : query.link_ids) {
      result.links.push_back(details[id]);
      if (!query.needs_tolerance) result.links.back().swap_link.reset();
    }
    SendResult(pending.caller, result);
  }
}

void AnalysisServer::AnswerNoOpsQueries(const SlotQueryOutcome& outcome) {
  Version last_version;
  for (const PendingQuery& pending : round_queries_) {
    last_version = std::max(last_version, std::get<NoOpsQuery>(pending.query).versions.last);
  }
  const auto [first_version, versions, is_history_behind] =
      FindNoOpVersions(outcome.result, replica_.history(), last_version);
  for (const PendingQuery& pending : round_queries_) {
    const auto& query = std::get<NoOpsQuery>(pending.query);
    if (is_history_behind) {
      member_.rpc().ReplyWithError(
          pending.caller, {wire::UNAVAILABLE,
                           fmt::format("the forest replica on node {} has not reached version={}",
                                       member_.node(), first_version.value - 1)});
      continue;
    }
    if (query.versions.first < first_version) {
      member_.rpc().ReplyWithError(pending.caller, MakeTruncationError(query, first_version));
      continue;
    }
    SendResult(pending.caller,
               {.version = replica_.view()->GetVersion(),
                .no_op_versions = {std::ranges::lower_bound(versions, query.versions.first),
                                   std::ranges::upper_bound(versions, query.versions.last)}});
  }
}

void AnalysisServer::SendResult(const Caller& caller, const AnalysisResult& result) {
  wire::Message reply;
  *reply.mutable_cluster()->mutable_analysis_reply() = EncodeAnalysisResult(result);
  member_.rpc().Reply(caller, std::move(reply));
}

void AnalysisServer::RefuseAsOverloaded(const Caller& caller) {
  member_.rpc().ReplyWithError(
      caller,
      {wire::OVERLOADED,
       fmt::format("node {} has {} pending paths and {} queries that wait for the slots",
                   member_.node(), short_path_count_ + long_path_count_, waiting_queries_.size())});
}

}  // namespace spantree
