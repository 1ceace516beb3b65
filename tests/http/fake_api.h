// An in-memory Api behind real HTTP servers. It has the log's session rules, and treats every
// stored link as a tree link. One thread plays the gateway; tests change state through Modify.
#pragma once

#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <boost/asio/use_future.hpp>
#include <map>

#include "client/endpoint.h"
#include "http/http_server.h"

namespace spantree {

class FakeApi : public Api {
 public:
  struct State {
    std::vector<Update> updates;
    std::map<LinkId, Link> links;
    std::vector<TreeChange> changes;
    std::map<SessionId, std::vector<VersionRange>> sessions;
    uint64_t session_count = 0;
    std::vector<std::string> source_offsets;
    std::vector<uint64_t> attempted_sequences;
    std::optional<Version> last_min_version;
    uint64_t skipped_version_count = 0;
    std::optional<Version> lost_version;
    size_t links_per_page = 2;
    LinkSelection last_selection;
    size_t cancelled_export_count = 0;
    // Receives the name of a method, or "Acknowledge" after a write is applied. If it returns an
    // error, the call fails with it.
    std::function<std::optional<Error>(std::string_view)> inject_error;
  };

  template <class Function>
  auto Modify(Function function) {
    return boost::asio::post(thread_, boost::asio::use_future([&] { return function(state_); }))
        .get();
  }
  State GetState() {
    return Modify([](State& state) { return state; });
  }
  // Lets `method` succeed `success_count` times, fail `failure_count` times, and then recover.
  void FailCalls(std::string_view method, wire::ErrorCode code, int success_count = 0,
                 int failure_count = INT_MAX) {
    Modify([=](State& state) {
      state.inject_error = [=, count = -success_count](std::string_view name) mutable {
        count += name == method ? 1 : 0;
        const bool fails = name == method && count > 0 && count <= failure_count;
        return fails ? std::optional(Error{code, "injected"}) : std::nullopt;
      };
    });
  }

  std::unique_ptr<HttpServer> StartServer(HttpServerOptions options = {},
                                          LocalQueryFunction try_answer_locally = nullptr) {
    return std::make_unique<HttpServer>(
        std::move(options), *this,
        [this](Task task) { boost::asio::post(thread_, std::move(task)); },
        std::move(try_answer_locally));
  }

  void CallBackup(const wire::BackupRequest&, Callback<wire::BackupReply> callback) override {
    callback(wire::BackupReply());
  }

  // The catalog is always empty.
  void CallCatalog(wire::CatalogRequest request, Callback<wire::CatalogReply> callback) override {
    if (InjectError("CallCatalog", callback)) return;
    state_.sessions.erase(SessionId(request.close_session()));
    wire::CatalogReply reply;
    if (request.has_start_job()) *reply.add_sources() = request.start_job();
    callback(reply);
  }

  void FoundCluster(uint32_t /*request_id*/, Callback<uint64_t> callback) override { callback(1); }
  void AdministerNodes(const wire::AdminRequest& /*request*/,
                       Callback<wire::NodeList> callback) override {
    callback(wire::NodeList());
  }
  void CreateSession(Callback<SessionId> callback) override {
    if (InjectError("CreateSession", callback)) return;
    const SessionId session(++state_.session_count);
    state_.sessions[session] = {};
    callback(session);
  }

  void Write(WriteRequest request, Callback<VersionRange> callback) override {
    state_.attempted_sequences.push_back(request.sequence);
    if (InjectError("Write", callback)) return;
    const Result<VersionRange> range = ApplyOnce(request);
    if (!InjectError("Acknowledge", callback)) callback(range);
  }

  void AnswerQueries(std::vector<Query> queries, ReadPoint point,
                     Callback<QueryResults> callback) override {
    if (InjectError("AnswerQueries", callback)) return;
    const std::optional<Version> min_version = point.local_version;
    state_.last_min_version = min_version;
    if (min_version && min_version == state_.lost_version)
      return callback(Error{wire::HISTORY_TRUNCATED, "lost"});
    QueryResults results{GetVersion()};
    for (const Query& query : queries) results.results.push_back(AnswerQuery(query));
    callback(results);
  }

  void AnswerAnalysis(const AnalysisQuery&, ReadPoint, Callback<AnalysisResult> callback) override {
    callback(Error{wire::UNAVAILABLE, "FakeApi has no slots"});
  }

  void StartExport(ReadPoint, Callback<ExportPage> callback) override {
    ContinueExport({}, std::move(callback));
  }

  void StartComponentExport(std::optional<Cost>, ReadPoint,
                            Callback<ExportPage> callback) override {
    callback(ExportPage{.version = GetVersion()});
  }
  // It ignores the selection, apart from recording it.
  void StartLinkExport(const LinkSelection& selection, ReadPoint,
                       Callback<ExportPage> callback) override {
    state_.last_selection = selection;
    callback(ExportPage{.version = GetVersion(), .next = ExportCursor()});
  }

  void StartDiff(Version, ReadPoint, Callback<ExportPage> callback) override {
    callback(Error{wire::UNAVAILABLE, "FakeApi has no snapshots"});
  }
  void CallSnapshots(const SnapshotCall&, Callback<std::vector<SnapshotInfo>> callback) override {
    callback(Error{wire::UNAVAILABLE, "FakeApi has no snapshots"});
  }

  void ContinueExport(ExportCursor cursor, Callback<ExportPage> callback) override {
    if (cursor.cancels) ++state_.cancelled_export_count;
    if (InjectError(cursor.cancels ? "CancelExport" : "Export", callback)) return;
    ExportPage page{.version = GetVersion(), .link_count = state_.links.size()};
    auto entry = state_.links.lower_bound(LinkId(cursor.offset));
    for (; entry != state_.links.end() && page.links.size() < state_.links_per_page; ++entry) {
      page.links.push_back(entry->second);
    }
    if (entry != state_.links.end()) page.next = ExportCursor{.offset = entry->first.value};
    callback(page);
  }

  // Returns one change at a time.
  void ReadChanges(Version from_version, Callback<std::vector<TreeChange>> callback) override {
    if (InjectError("ReadChanges", callback)) return;
    const auto change =
        std::ranges::upper_bound(state_.changes, from_version, {}, &TreeChange::version);
    callback(std::vector(change, change == state_.changes.end() ? change : change + 1));
  }

  void GetStatus(StatusDetail /*detail*/, Callback<ClusterStatus> callback) override {
    if (InjectError("GetStatus", callback)) return;
    callback(ClusterStatus{.leader = 1,
                           .is_available = true,
                           .services = {{0, "shard", "serving", {{"scans_total", 5}}},
                                        {1, "log", "leader", {{"term", 3}}}}});
  }

  void GetNodeStatus(Callback<NodeStatus> callback) override {
    callback(NodeStatus{{{0, "shard", "serving", {{"searches_total", 5}}}}});
  }

  void GetEndpoints(Callback<ClusterEndpoints> callback) override { callback(ClusterEndpoints()); }

  void CheckReadiness(Callback<Version> callback) override {
    if (!InjectError("CheckReadiness", callback)) callback(GetVersion());
  }

 private:
  template <class Value>
  bool InjectError(std::string_view method, const Callback<Value>& callback) {
    const auto error = state_.inject_error ? state_.inject_error(method) : std::nullopt;
    if (error) callback(*error);
    return error.has_value();
  }

  Version GetVersion() const {
    return Version(state_.updates.size() + state_.skipped_version_count);
  }

  Result<VersionRange> ApplyOnce(const WriteRequest& request) {
    if (!request.session) return Apply(request);
    if (!state_.sessions.contains(*request.session)) return Error{wire::SESSION_EXPIRED, "expired"};
    std::vector<VersionRange>& ranges = state_.sessions[*request.session];
    if (request.sequence + 32 <= ranges.size()) return Error{wire::SEQUENCE_CONFLICT, "too old"};
    if (request.sequence > ranges.size() + 1) return Error{wire::OVERLOADED, "out of order"};
    if (request.sequence > ranges.size()) ranges.push_back(Apply(request));
    return ranges[request.sequence - 1];
  }

  VersionRange Apply(const WriteRequest& request) {
    if (request.source_offset) state_.source_offsets.push_back(*request.source_offset);
    TreeChange change{.from_version = GetVersion()};
    for (const Update& update : DecodeUpdates(request.encoded_updates)) {
      state_.updates.push_back(update);
      if (update.operation != Operation::kPut) continue;
      state_.links[update.link.id] = update.link;
      change.added.push_back(update.link);
    }
    change.version = GetVersion();
    state_.changes.push_back(change);
    return {change.from_version + 1, change.from_version + request.update_count};
  }

  QueryResult AnswerQuery(const Query& query) const {
    if (const auto* in_tree = std::get_if<InTreeQuery>(&query)) {
      return InTreeResult{state_.links.contains(in_tree->link_id)};
    }
    const auto* path_max = std::get_if<PathMaxQuery>(&query);
    TreeSummary summary{.link_count = state_.links.size()};
    for (const auto& [id, link] : state_.links) {
      summary.total_cost.Add(link.cost);
      if (path_max != nullptr && link.site_a == path_max->site_a &&
          link.site_b == path_max->site_b) {
        return PathMaxResult{true, link};
      }
    }
    return path_max != nullptr ? QueryResult(PathMaxResult{}) : summary;
  }

  State state_;
  boost::asio::thread_pool thread_{1};
};

inline Endpoint GetEndpoint(const HttpServer& server) { return {"127.0.0.1", server.GetPort()}; }

}  // namespace spantree
