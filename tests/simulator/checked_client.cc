#include "simulator/checked_client.h"

#include <algorithm>
#include <utility>

#include "simulator/analysis_model.h"

namespace spantree::sim {
namespace {

constexpr Duration kMaxStaleness = std::chrono::seconds(2);
// The timeout of a slot query and the pause after it.
constexpr Duration kMaxSlotQueryDelay = std::chrono::milliseconds(1500);
// No run has so many updates between two responses.
constexpr uint64_t kMinVersionGap = 1'000'000;

void InsertLinks(std::span<const Link> links, LinkMap& output) {
  for (const Link& link : links) {
    const bool is_new = output.emplace(link.id, link).second;
    SPANTREE_CHECK(is_new, "link_id={} occurs twice in one response", link.id);
  }
}

LinkMap IndexLinks(std::span<const Link> links) {
  LinkMap output;
  InsertLinks(links, output);
  return output;
}

}  // namespace

CheckedClient::CheckedClient(SimulatedCluster& cluster) : cluster_(cluster) {
  cluster.SetCommitHandler([this](const UpdateRecord& record) { history_.RecordCommit(record); });
  cluster.SetEpochHandler([this](Version version) { history_.RecordEpoch(version); });
}

void CheckedClient::CreateSession(NodeId node, Callback<SessionId> callback) {
  cluster_.Call<SessionId>(
      node, [](Node& target, auto respond) { target.GetApi().CreateSession(std::move(respond)); },
      std::move(callback));
}

void CheckedClient::CallCatalog(NodeId node, const wire::CatalogRequest& request) {
  cluster_.Call<wire::CatalogReply>(
      node,
      [request](Node& target, auto respond) {
        target.GetApi().CallCatalog(request, std::move(respond));
      },
      [this, node, request](const Result<wire::CatalogReply>& reply) {
        if (!reply) return CheckError({"catalog", node}, reply.error());
        ++cluster_.counters()["client.catalog.ok"];
        if (!request.has_close_session()) return;
        cluster_.Trace("session={} is closed", request.close_session());
        history_.RecordSessionEnd(SessionId(request.close_session()), cluster_.world().GetTime());
      });
}

void CheckedClient::Write(NodeId node, RequestId id, Callback<VersionRange> callback) {
  // A minority may answer a retry from what it knows to be committed.
  const bool is_new = !history_.HasAttempts(id);
  const Invocation invocation{"write", node, cluster_.world().GetTime(), is_new,
                              is_new ? floor_ + 1 : Version(1)};
  history_.RecordAttempt(id, floor_);
  const WriteRequest& request = history_.GetRequest(id);
  has_sent_bulk_request_ |= request.bulk_role != BulkRole::kNone;
  cluster_.Trace("write at node {}: request={} session={} sequence={}", node, id,
                 request.session.value_or(SessionId()), request.sequence);
  cluster_.Call<VersionRange>(
      node,
      [&request](Node& target, auto respond) {
        target.GetApi().Write(request, std::move(respond));
      },
      [this, id, invocation, callback = std::move(callback)](const Result<VersionRange>& result) {
        cluster_.Trace("response to request={}", id);
        history_.RecordResponse(id, result);
        if (result && history_.GetRequest(id).bulk_role != BulkRole::kNone) {
          // It promises durability and order, but not that reads include the request.
          const Version previous_floor = floor_;
          CheckSuccess(invocation, result->last);
          floor_ = previous_floor;
        } else if (result) {
          CheckSuccess(invocation, result->last);
          acknowledged_versions_.Record(cluster_.world().GetTime(), result->last);
          if (acknowledgement_task_) std::exchange(acknowledgement_task_, nullptr)();
        } else {
          CheckError(invocation, result.error());
          if (result.error().code == wire::SESSION_EXPIRED) {
            history_.RecordSessionEnd(*history_.GetRequest(id).session, cluster_.world().GetTime());
          }
          SPANTREE_CHECK(result.error().code != wire::OUTCOME_UNKNOWN ||
                             result.error().message == "connection reset" ||
                             !HasBeenInMinority(invocation),
                         "request={} at node={} in a minority was not refused: {}", id,
                         invocation.node, result.error().message);
        }
        callback(result);
      });
}

void CheckedClient::AnswerQueries(NodeId node, const std::vector<Query>& queries,
                                  std::optional<Version> min_version,
                                  Callback<QueryResults> callback) {
  const Invocation invocation =
      BeginRead(min_version ? "min_version_read" : "linearizable_read", node, min_version);
  const auto start = [this, node, queries, min_version](Node& target,
                                                        Callback<QueryResults> respond) {
    auto results = min_version ? target.TryAnswerQueries(queries, *min_version,
                                                         cluster_.GetMachine(node).GetTime())
                               : std::nullopt;
    if (!results) return target.GetApi().AnswerQueries(queries, min_version, std::move(respond));
    CheckLocalAnswer(node, results->version);
    respond(std::move(*results));
  };
  const auto check = [this, queries, invocation](const Result<QueryResults>& result) {
    if (!result) return CheckReadError(invocation, result.error());
    CheckSuccess(invocation, result->version);
    read_versions_.Record(cluster_.world().GetTime(), result->version);
    if (invocation.needs_majority)
      history_.RecordLinearizableRead(invocation.time, result->version);
    const ModelForest& forest = history_.model().GetForest(result->version);
    SPANTREE_CHECK(result->results.size() == queries.size(), "result_count={} query_count={}",
                   result->results.size(), queries.size());
    for (size_t i = 0; i < queries.size(); ++i) {
      SPANTREE_CHECK(result->results[i] == forest.AnswerQuery(queries[i]),
                     "wrong answer at version={} to query_type={}", result->version,
                     queries[i].index());
    }
  };
  cluster_.Call<QueryResults>(
      node, start, [check, callback = std::move(callback)](const Result<QueryResults>& result) {
        check(result);
        callback(result);
      });
}

void CheckedClient::AnswerAnalysis(NodeId node, const AnalysisQuery& query,
                                   std::optional<Version> min_version,
                                   Callback<AnalysisResult> callback) {
  const auto* no_ops = std::get_if<NoOpsQuery>(&query);
  const char* operation = std::holds_alternative<PathQuery>(query) ? "path" : "analysis";
  const Invocation invocation = no_ops != nullptr ? BeginRead("no_ops", node, no_ops->versions.last)
                                                  : BeginRead(operation, node, min_version);
  cluster_.Call<AnalysisResult>(
      node,
      [query, min_version](Node& target, auto respond) {
        target.GetApi().AnswerAnalysis(query, min_version, std::move(respond));
      },
      [this, query, invocation,
       callback = std::move(callback)](const Result<AnalysisResult>& result) {
        if (result) {
          CheckSuccess(invocation, result->version);
          CheckAnalysis(query, *result);
        } else {
          CheckReadError(invocation, result.error());
        }
        callback(result);
      });
}

void CheckedClient::CheckAnalysis(const AnalysisQuery& query, const AnalysisResult& result) {
  SPANTREE_CHECK(result == AnswerAnalysisByModel(history_.model(), query, result.version),
                 "wrong answer at version={} to analysis_type={}", result.version, query.index());
  Counters& counters = cluster_.counters();
  counters["check.analysis.path_link"] += result.path.links.size();
  counters["check.analysis.what_if_link"] += result.what_if.change.added.size();
  counters["check.analysis.no_op"] += result.no_op_versions.size();
  for (const LinkDetails& details : result.links) {
    if (details.swap_link) {
      ++counters[details.in_tree ? "check.analysis.replacement" : "check.analysis.eviction"];
    } else if (details.in_tree && std::get<LinksQuery>(query).needs_tolerance) {
      ++counters["check.analysis.bridge"];
    }
  }
}

void CheckedClient::Export(NodeId node, std::optional<Version> min_version,
                           Callback<TreeSnapshot> callback) {
  const Invocation invocation = BeginRead("export", node, min_version);
  cluster_.Call<ExportPage>(
      node,
      [min_version](Node& target, auto respond) {
        target.GetApi().StartExport(min_version, std::move(respond));
      },
      ReadPages(invocation, {}, [this, callback = std::move(callback)](Result<TreeSnapshot> tree) {
        if (tree) CheckTree(*tree);
        callback(std::move(tree));
      }));
}

void CheckedClient::ExportLinks(NodeId node, const LinkSelection& selection,
                                std::optional<Version> min_version, Callback<TreeSnapshot> callback,
                                Duration page_delay) {
  cluster_.Call<ExportPage>(
      node,
      [selection, min_version](Node& target, auto respond) {
        target.GetApi().StartLinkExport(selection, min_version, std::move(respond));
      },
      ReadPages(BeginRead("link_export", node, min_version), page_delay,
                [this, selection, callback = std::move(callback)](Result<TreeSnapshot> links) {
                  if (links) CheckLinks(selection, *links);
                  callback(std::move(links));
                }));
}

void CheckedClient::CheckLinks(const LinkSelection& selection, const TreeSnapshot& snapshot) {
  const auto is_selected = [&](SiteId site) {
    return !selection.sites || std::ranges::count(*selection.sites, site) > 0;
  };
  LinkMap expected;
  for (const Link& link : history_.model().GetForest(snapshot.version).graph_links()) {
    if (is_selected(link.site_a) || is_selected(link.site_b)) expected[link.id] = link;
  }
  SPANTREE_CHECK(snapshot.links == expected,
                 "wrong links at version={}: missing_count={} surplus_count={}", snapshot.version,
                 SubtractLinks(expected, snapshot.links).size(),
                 SubtractLinks(snapshot.links, expected).size());
  cluster_.counters()[selection.sites ? "check.site_link" : "check.graph_link"] += expected.size();
}

Callback<ExportPage> CheckedClient::ReadPages(const Invocation& invocation, Duration page_delay,
                                              Callback<TreeSnapshot> callback) {
  const auto state =
      std::make_shared<ExportState>(ExportState{invocation, page_delay, std::move(callback)});
  return [this, state](const Result<ExportPage>& page) {
    if (!page) {
      CheckReadError(state->invocation, page.error());
      return state->callback(page.error());
    }
    CheckSuccess(state->invocation, page->version);
    state->snapshot.version = page->version;
    HandleExportPage(state, *page);
  };
}

void CheckedClient::HandleExportPage(const std::shared_ptr<ExportState>& state,
                                     const ExportPage& page) {
  SPANTREE_CHECK(page.version == state->snapshot.version,
                 "an export at version={} has a page at {}", state->snapshot.version, page.version);
  InsertLinks(page.links, state->snapshot.links);
  if (!page.next) return state->callback(std::move(state->snapshot));
  ++cluster_.counters()["client.export.continued"];
  const auto read_page = [this, state, cursor = *page.next] {
    cluster_.Call<ExportPage>(
        state->invocation.node,
        [cursor](Node& target, auto respond) {
          target.GetApi().ContinueExport(cursor, std::move(respond));
        },
        [this, state](const Result<ExportPage>& next_page) {
          if (next_page) return HandleExportPage(state, *next_page);
          CheckReadError({"export_page", state->invocation.node, state->invocation.time},
                         next_page.error());
          state->callback(next_page.error());
        });
  };
  if (state->page_delay == Duration(0)) return read_page();
  cluster_.world().Schedule(state->page_delay, read_page);
}

void CheckedClient::ReadChanges(NodeId node, Version from_version,
                                Callback<std::vector<TreeChange>> callback) {
  using Changes = std::vector<TreeChange>;
  const Invocation invocation{"watch", node, cluster_.world().GetTime()};
  const auto check = [this, invocation, from_version](const Result<Changes>& changes) {
    if (!changes) return CheckReadError(invocation, changes.error());
    if (changes->empty()) return;
    Version version = changes->front().from_version;
    SPANTREE_CHECK(version <= from_version && from_version < changes->front().version,
                   "a watch from_version={} starts with the versions ({}, {}]", from_version,
                   version, changes->front().version);
    for (const TreeChange& change : *changes) {
      SPANTREE_CHECK(change.from_version == version && change.version > version,
                     "a watch has the versions ({}, {}] after version={}", change.from_version,
                     change.version, version);
      CheckChange(change);
      version = change.version;
    }
    CheckSuccess(invocation, version);
  };
  cluster_.Call<Changes>(
      node,
      [from_version](Node& target, auto respond) {
        target.GetApi().ReadChanges(from_version, std::move(respond));
      },
      [check, callback = std::move(callback)](const Result<Changes>& changes) {
        check(changes);
        callback(changes);
      });
}

void CheckedClient::CheckReadiness(NodeId node, Callback<Version> callback) {
  cluster_.Call<Version>(
      node, [](Node& target, auto respond) { target.GetApi().CheckReadiness(std::move(respond)); },
      std::move(callback));
}

void CheckedClient::GetStatus(NodeId node, Callback<ClusterStatus> callback) {
  cluster_.Call<ClusterStatus>(
      node,
      [](Node& target, auto respond) {
        target.GetApi().GetStatus(StatusDetail::kFull, std::move(respond));
      },
      std::move(callback));
}

void CheckedClient::CheckTree(const TreeSnapshot& snapshot) {
  const LinkMap& expected = history_.model().GetForest(snapshot.version).links();
  SPANTREE_CHECK(snapshot.links == expected,
                 "wrong tree at version={}: missing_count={} surplus_count={}", snapshot.version,
                 SubtractLinks(expected, snapshot.links).size(),
                 SubtractLinks(snapshot.links, expected).size());
}

void CheckedClient::Isolate(const std::vector<NodeId>& nodes) {
  cluster_.Trace("isolated nodes: {}", fmt::join(nodes, ","));
  cluster_.world().Isolate(nodes);
  const auto is_isolated = [&](NodeId node) { return std::ranges::count(nodes, node) > 0; };
  const wire::LogMembers& list = cluster_.observer().log_members();
  if (!list.target().empty()) return;
  if (list.revision() > minority_revision_) minority_since_.clear();
  minority_revision_ = std::max(minority_revision_, list.revision());
  const std::vector<NodeId> members =
      list.revision() == 0 ? GetLogMembers(cluster_.GetPlacement())
                           : std::vector<NodeId>(list.voters().begin(), list.voters().end());
  const size_t isolated_count = std::ranges::count_if(members, is_isolated);
  for (NodeId node = 0; node < cluster_.GetNodeCount(); ++node) {
    const size_t reachable_count =
        is_isolated(node) ? isolated_count : members.size() - isolated_count;
    if (2 * reachable_count <= members.size()) {
      minority_since_.try_emplace(node, cluster_.world().GetTime());
    }
  }
}

void CheckedClient::HealNetwork() {
  cluster_.Trace("the network heals");
  cluster_.world().network().Heal();
  minority_since_.clear();
}

CheckedClient::Invocation CheckedClient::BeginRead(std::string_view operation, NodeId node,
                                                   std::optional<Version> min_version) {
  const Duration now = cluster_.world().GetTime();
  Invocation invocation{operation, node, now, !min_version, min_version.value_or(floor_)};
  if (healthy_since_ && *healthy_since_ <= now - kMaxStaleness) {
    const Version fresh_version = acknowledged_versions_.GetVersionAt(now - kMaxStaleness);
    if (fresh_version > invocation.min_version) ++cluster_.counters()["check.freshness"];
    invocation.min_version = std::max(invocation.min_version, fresh_version);
  }
  return invocation;
}

bool CheckedClient::HasBeenInMinority(const Invocation& invocation) const {
  const auto entry = minority_since_.find(invocation.node);
  return entry != minority_since_.end() && invocation.time > entry->second &&
         cluster_.observer().log_members().revision() <= minority_revision_;
}

void CheckedClient::CheckSuccess(const Invocation& invocation, Version version) {
  const auto& [operation, node, time, needs_majority, min_version] = invocation;
  cluster_.Trace("{} at node {}: version={}", operation, node, version);
  cluster_.world().AddToTrace(version.value);
  ++cluster_.counters()[fmt::format("client.{}.ok", operation)];
  SPANTREE_CHECK(version >= min_version, "{} at node={} returned version={} below version={}",
                 operation, node, version, min_version);
  if (HasBeenInMinority(invocation)) {
    SPANTREE_CHECK(!needs_majority, "{} succeeded at node={} in a minority", operation, node);
    ++cluster_.counters()["check.minority_answered_locally"];
  }
  if (version > floor_ + kMinVersionGap) floor_gaps_.push_back({floor_, version});
  floor_ = std::max(floor_, version);
}

Version CheckedClient::ClampToContinuedVersion(Version version) const {
  for (const VersionRange& gap : floor_gaps_) {
    if (gap.first < version && version < gap.last) return gap.first;
  }
  return version;
}

void CheckedClient::CheckError(const Invocation& invocation, const Error& error) {
  const std::string& name = wire::ErrorCode_Name(error.code);
  cluster_.Trace("{} at node {}: {}: {}", invocation.operation, invocation.node, name,
                 error.message);
  ++cluster_.counters()[fmt::format("client.{}.{}", invocation.operation, name)];
  if (minority_since_.contains(invocation.node)) ++cluster_.counters()["check.minority_refused"];
  const bool is_public = error.code >= wire::SESSION_EXPIRED && error.code <= wire::OUTCOME_UNKNOWN;
  SPANTREE_CHECK(is_public && !error.message.empty(), "{} at node={} failed with {}: {}",
                 invocation.operation, invocation.node, name, error.message);
}

void CheckedClient::CheckReadError(const Invocation& invocation, const Error& error) {
  CheckError(invocation, error);
  // Both are limits of the API: the length of the history, and the number of concurrent exports.
  const bool reads_history = invocation.operation == "watch" || invocation.operation == "no_ops";
  if (reads_history && error.code == wire::HISTORY_TRUNCATED) return;
  if (invocation.operation == "export" && error.code == wire::OVERLOADED &&
      cluster_.export_observer().last_limit_time() >= invocation.time) {
    return;
  }
  // After a bulk run all replicas of a slot load at once, so slot queries have none to ask.
  if ((invocation.operation == "analysis" || invocation.operation == "no_ops" ||
       invocation.operation == "link_export") &&
      (error.code == wire::UNAVAILABLE || error.code == wire::OVERLOADED) &&
      has_sent_bulk_request_ &&
      cluster_.last_slot_load_time() + kMaxSlotQueryDelay >= invocation.time) {
    return;
  }
  SPANTREE_CHECK(!healthy_since_ || invocation.time < *healthy_since_,
                 "{} at node={} failed in a healthy cluster: {}", invocation.operation,
                 invocation.node, error.message);
}

// A restarted node must catch up before it answers, even if `min_version` allows an older version.
void CheckedClient::CheckLocalAnswer(NodeId node, Version version) {
  const Version start_version = read_versions_.GetVersionAt(cluster_.GetMachine(node).start_time());
  SPANTREE_CHECK(version >= start_version,
                 "node={} answers at version={}, although it started after version={} was read",
                 node, version, start_version);
}

void CheckedClient::CheckChange(const TreeChange& change) {
  const ModelForest& before = history_.model().GetForest(change.from_version);
  const ModelForest& after = history_.model().GetForest(change.version);
  SPANTREE_CHECK(IndexLinks(change.removed) == SubtractLinks(before.links(), after.links()) &&
                     IndexLinks(change.added) == SubtractLinks(after.links(), before.links()) &&
                     change.total_cost == after.summary().total_cost,
                 "wrong tree change for the versions ({}, {}]", change.from_version,
                 change.version);
}

}  // namespace spantree::sim
