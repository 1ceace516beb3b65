#include "cluster/query/tree_analysis_server.h"

#include "cluster/codec/analysis_codec.h"
#include "forest/heaviest_links.h"
#include "forest/tree_path.h"

namespace spantree {
namespace {

// The lanes finish these within a gateway's timeout.
constexpr size_t kMaxLongPathCount = 8;
constexpr size_t kMaxShortPathCount = 512;
// A link of a result, its encoded copy, and its share of the search.
constexpr uint64_t kBytesPerLink = 160;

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

}  // namespace

void TreeAnalysisServer::AnswerQuery(const Caller& caller, const SharedView& view,
                                     AnalysisQuery query) {
  if (const auto* path = std::get_if<PathQuery>(&query)) {
    AnswerPaths(caller, view, *path);
  } else if (const auto* connecting = std::get_if<ConnectingSubtreeQuery>(&query)) {
    AnswerPaths(caller, view, *connecting);
  } else if (const auto* heaviest = std::get_if<HeaviestLinksQuery>(&query)) {
    const uint64_t limit = std::min(heaviest->limit, view->GetSummary().link_count);
    auto memory = CreateReservation();
    if (auto error = memory->TryResize(limit * kBytesPerLink))
      return context_.SendAnswer(caller, *std::move(error));
    ComputeOnPathLane(caller, /*is_short=*/false, std::move(memory), [view, limit] {
      return EncodeAnswer(
          {.version = view->GetVersion(), .heaviest_links = FindHeaviestLinks(*view, limit)});
    });
  } else {
    subtree_server_.AnswerQuery(caller, view, std::get<SubtreesQuery>(std::move(query)));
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
  const bool is_short = query.max_link_count <= kMaxShortPathLinkCount;
  auto memory = CreateReservation();
  uint64_t link_count = std::min(query.max_link_count, view->GetSummary().link_count);
  // A short path takes under 1 MB, and only one is computed at a time.
  const std::optional<Error> refusal = memory->TryResize(is_short ? 0 : link_count * kBytesPerLink);
  if (refusal) {
    // Most results are far below their bound, so the search runs within what a full node grants.
    link_count = std::min(link_count, MemoryAccount::kMaxOverdraftBytes / kBytesPerLink);
    if (auto error = memory->TryResize(link_count * kBytesPerLink))
      return context_.SendAnswer(caller, *std::move(error));
  }
  ComputeOnPathLane(caller, is_short, std::move(memory), [view, query, link_count, refusal] {
    auto answer = FindPaths(*view, query, refusal ? link_count : query.max_link_count);
    if (!answer && refusal && link_count < query.max_link_count) answer = *refusal;
    return answer;
  });
}

std::shared_ptr<MemoryReservation> TreeAnalysisServer::CreateReservation() const {
  return std::make_shared<MemoryReservation>(context_.runtime.GetMemoryAccount(),
                                             MemoryUse::kQuery);
}

void TreeAnalysisServer::ComputeOnPathLane(
    const Caller& caller, bool is_short, std::shared_ptr<MemoryReservation> memory,
    std::function<Result<wire::ClusterMessage>()> compute_answer) {
  size_t& path_count = is_short ? short_path_count_ : long_path_count_;
  if (path_count >= (is_short ? kMaxShortPathCount : kMaxLongPathCount)) {
    return context_.SendAnswer(
        caller, context_.MakeOverloadError(fmt::format("{} pending paths", path_count)));
  }
  ++path_count;
  context_.ComputeOnLane(
      is_short ? Lane::kQuery : Lane::kLongPath, std::move(compute_answer),
      [this, caller, &path_count, memory = std::move(memory)](Result<wire::ClusterMessage> answer) {
        --path_count;
        context_.SendAnswer(caller, std::move(answer));
      });
}

}  // namespace spantree
