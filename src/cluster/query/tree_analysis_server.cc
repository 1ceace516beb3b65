#include "cluster/query/tree_analysis_server.h"

#include "cluster/codec/analysis_codec.h"
#include "forest/heaviest_links.h"
#include "forest/tree_path.h"

namespace spantree {
namespace {

using std::chrono_literals::operator""s;

// The lanes finish these within a gateway's timeout.
constexpr size_t kMaxLongPathCount = 8;
constexpr size_t kMaxShortPathCount = 512;
constexpr size_t kMaxWaitingSubtreesCount = 512;
// A link of a result, its encoded copy, and its share of the search.
constexpr uint64_t kBytesPerLink = 160;
constexpr Duration kSubtreeQueueTimeout = 1s;
constexpr Duration kSubtreeCacheTimeout = 10s;

wire::ClusterMessage EncodeAnswer(const AnalysisResult& result) {
  wire::ClusterMessage answer;
  *answer.mutable_analysis_reply() = EncodeAnalysisResult(result);
  return answer;
}

size_t CountSites(const PathQuery&) { return 2; }
size_t CountSites(const ConnectingSubtreeQuery& query) { return query.sites.size(); }

Result<wire::ClusterMessage> FindPaths(const ForestView& view, const PathQuery& query,
                                       size_t max_link_count) {
  std::optional<TreePath> path = FindTreePath(view, query, max_link_count);
  if (!path) {
    return Error{wire::TOO_LARGE,
                 fmt::format("the tree path has more than {} links at version {}; export the tree, "
                             "or divide the path at the link that path-max returns",
                             max_link_count, view.GetVersion())};
  }
  return EncodeAnswer({view.GetVersion(), std::move(*path)});
}

Result<wire::ClusterMessage> FindPaths(const ForestView& view, const ConnectingSubtreeQuery& query,
                                       size_t max_link_count) {
  std::vector<TourPosition> positions = view.GetPositions(query.sites);
  if (const auto absent = std::ranges::find(positions, TourPosition()); absent != positions.end()) {
    return EncodeAnswer(
        {.version = view.GetVersion(), .absent_site = query.sites[absent - positions.begin()]});
  }
  auto subtree = FindConnectingSubtree(view, std::move(positions), max_link_count);
  if (!subtree) {
    return Error{wire::TOO_LARGE,
                 fmt::format("the connecting subtree has more than {} links at version {}; divide "
                             "the sites, or export the tree",
                             max_link_count, view.GetVersion())};
  }
  return EncodeAnswer({.version = view.GetVersion(), .connecting_subtree = std::move(*subtree)});
}

wire::ClusterMessage FindSubtrees(SubtreeCalculator& calculator, const ForestView& view,
                                  const SubtreesQuery& query) {
  auto subtrees = calculator.FindSubtrees(view, query);
  if (!subtrees)
    return EncodeAnswer({.version = view.GetVersion(), .absent_site = query.root_site});
  return EncodeAnswer({.version = view.GetVersion(), .subtrees = std::move(*subtrees)});
}

}  // namespace

void TreeAnalysisServer::AnswerQuery(const Caller& caller, const SharedView& view,
                                     AnalysisQuery query) {
  if (const auto* path = std::get_if<PathQuery>(&query)) {
    AnswerPaths(caller, view, *path);
  } else if (const auto* connecting = std::get_if<ConnectingSubtreeQuery>(&query)) {
    AnswerPaths(caller, view, *connecting);
  } else if (const auto* heaviest = std::get_if<HeaviestLinksQuery>(&query)) {
    const uint64_t limit = std::min(heaviest->limit, view->GetSummary().link_count);
    ComputeOnPathLane(caller, /*is_short=*/false, limit, [view, limit] {
      return EncodeAnswer(
          {.version = view->GetVersion(), .heaviest_links = FindHeaviestLinks(*view, limit)});
    });
  } else {
    EnqueueSubtrees({caller, view, std::get<SubtreesQuery>(std::move(query)),
                     context_.runtime.GetTime() + kSubtreeQueueTimeout});
  }
}

template <class Query>
void TreeAnalysisServer::AnswerPaths(const Caller& caller, const SharedView& view,
                                     const Query& query) {
  if (CountSites(query) <= kMaxForegroundPathLinkCount) {
    auto answer = FindPaths(*view, query,
                            std::min<size_t>(query.max_link_count, kMaxForegroundPathLinkCount));
    if (answer || query.max_link_count <= kMaxForegroundPathLinkCount) {
      return context_.SendAnswer(caller, std::move(answer));
    }
  }
  ComputeOnPathLane(caller, /*is_short=*/query.max_link_count <= kMaxShortPathLinkCount,
                    std::min(query.max_link_count, view->GetSummary().link_count),
                    [view, query] { return FindPaths(*view, query, query.max_link_count); });
}

void TreeAnalysisServer::ComputeOnPathLane(
    const Caller& caller, bool is_short, uint64_t max_link_count,
    std::function<Result<wire::ClusterMessage>()> compute_answer) {
  size_t& path_count = is_short ? short_path_count_ : long_path_count_;
  if (path_count >= (is_short ? kMaxShortPathCount : kMaxLongPathCount)) {
    return RefuseAsOverloaded(caller, fmt::format("{} pending paths", path_count));
  }
  const auto memory =
      std::make_shared<MemoryReservation>(context_.runtime.GetMemoryAccount(), MemoryUse::kRead);
  // A short path takes under 1 MB, and only one is computed at a time.
  if (auto error = memory->TryResize(is_short ? 0 : max_link_count * kBytesPerLink)) {
    return context_.SendAnswer(caller, *std::move(error));
  }
  ++path_count;
  context_.ComputeOnLane(is_short ? Lane::kQuery : Lane::kLongPath, std::move(compute_answer),
                         [this, caller, &path_count, memory](Result<wire::ClusterMessage> answer) {
                           --path_count;
                           context_.SendAnswer(caller, std::move(answer));
                         });
}

void TreeAnalysisServer::EnqueueSubtrees(PendingSubtrees request) {
  uint64_t waiting_bytes = 0;
  for (const PendingSubtrees& waiting : waiting_subtrees_) {
    waiting_bytes += waiting.query.link_ids.size() * sizeof(LinkId);
  }
  if (waiting_subtrees_.size() >= kMaxWaitingSubtreesCount ||
      waiting_bytes >= context_.budgets.waiting_request_bytes) {
    return RefuseAsOverloaded(request.caller,
                              fmt::format("{} pending subtree queries", waiting_subtrees_.size()));
  }
  waiting_subtrees_.push_back(std::move(request));
  ComputeNextSubtrees();
}

// The queue is here and not on the lane, so that a request is dropped before its client times out.
void TreeAnalysisServer::ComputeNextSubtrees() {
  while (!is_computing_subtrees_ && !waiting_subtrees_.empty()) {
    PendingSubtrees request = std::move(waiting_subtrees_.front());
    waiting_subtrees_.pop_front();
    if (request.deadline < context_.runtime.GetTime()) {
      RefuseAsOverloaded(request.caller,
                         fmt::format("{} pending subtree queries", waiting_subtrees_.size() + 1));
      continue;
    }
    calculator_use_time_ = context_.runtime.GetTime();
    if (!calculator_) {
      calculator_ = std::make_shared<SubtreeCalculator>();
      ScheduleCacheExpiry();
    }
    if (auto error = calculator_memory_.TryResize(calculator_->EstimatePeakBytes(*request.view))) {
      *calculator_ = {};
      calculator_memory_.Release();
      context_.SendAnswer(request.caller, *std::move(error));
      continue;
    }
    is_computing_subtrees_ = true;
    context_.ComputeOnLane(
        Lane::kSubtree,
        [calculator = calculator_, view = request.view, query = std::move(request.query)] {
          return FindSubtrees(*calculator, *view, query);
        },
        [this, caller = request.caller](wire::ClusterMessage answer) {
          is_computing_subtrees_ = false;
          std::ignore = calculator_memory_.TryResize(calculator_->CountBytes());
          calculator_memory_.MarkAllocated();
          context_.SendAnswer(caller, std::move(answer));
          ComputeNextSubtrees();
        });
  }
}

void TreeAnalysisServer::ScheduleCacheExpiry() {
  context_.runtime.Schedule(kSubtreeCacheTimeout, [this] {
    if (is_computing_subtrees_ ||
        context_.runtime.GetTime() - calculator_use_time_ < kSubtreeCacheTimeout) {
      return ScheduleCacheExpiry();
    }
    calculator_.reset();
    calculator_memory_.Release();
  });
}

void TreeAnalysisServer::RefuseAsOverloaded(const Caller& caller, std::string_view load) {
  context_.SendAnswer(caller, context_.MakeOverloadError(load));
}

}  // namespace spantree
