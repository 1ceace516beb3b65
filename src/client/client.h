// The asynchronous C++ client: sessions, pipelining, retries with failover, and the version floor.
//
// Not thread-safe: one thread runs `io_context` and calls every method, also from callbacks. A
// callback never runs before its method returns, nor after the client is destroyed. An idle client
// leaves no work in `io_context`, which must outlive it. Calls above the concurrency limits wait in
// a queue; the caller bounds their number. An exception from a callback, or for a malformed stream,
// propagates from io_context::run; the client must then be destroyed.
//
// A call fails with HISTORY_TRUNCATED if the cluster that answers may lack the version floor: after
// a restore or a recovery that has lost it, or if an unrelated cluster has taken over an endpoint.
#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/json/value.hpp>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "client/client_options.h"
#include "graph/analysis.h"
#include "graph/query.h"
#include "graph/source.h"
#include "graph/tree_snapshot.h"
#include "graph/update.h"
#include "io/result.h"

namespace spantree {

// What a write carries besides its updates.
struct WriteOptions {
  std::string_view site_names;  // As in SiteNameTable::lines(). Stored only if the updates are.
  // kEnd for the last request of a bulk run (docs/updates.md), and kContinuation for the others.
  BulkRole bulk_role = BulkRole::kNone;
  std::optional<uint64_t> job_checksum;
  bool checks_site_names = false;  // Refuses suspect names among `site_names`.
  // Needs OpenSource. The write may then have no updates, for which its result is VersionRange().
  std::optional<std::string> source_offset;
  // If this write fails with a size refusal, the caller sends its updates again in smaller writes,
  // and then those of its later writes, which have failed too. The session continues for that.
  bool is_divisible = false;
};

// A job (docs/api.md) that the client may continue in a new session.
struct JobTakeover {
  uint64_t key = 0;
  uint64_t update_count = 0;  // Stored by the job so far.
  std::function<void(SessionId)> on_new_session;
};

class Client {
 public:
  Client(boost::asio::io_context& io_context, ClientOptions options);
  // If the client has a session, this blocks for one attempt to close it.
  ~Client();

  // Applies 1 to kMaxUpdatesPerRequest updates exactly once, in the order of the calls. Callbacks
  // may arrive in another order. If a write fails, every write pending at that time fails too:
  // with OUTCOME_UNKNOWN if it may have been applied. The next call ends the session and opens a
  // new one, so a failed write never applies after a later one.
  void Write(std::span<const Update> updates, Callback<VersionRange> callback);
  // Like Write, but puts may join a bulk run (docs/updates.md). They are durable on success, and
  // visible only after the run has ended.
  void WriteInBulk(std::span<const Update> updates, const WriteOptions& options,
                   Callback<VersionRange> callback);
  // Writes in `session`, which is unused, until a write fails; its expiry is such a failure. All
  // later writes fail with SESSION_EXPIRED. No write may be pending.
  void UseOnlySession(SessionId session);
  // `job` is that of this session. If a divisible write gets a size refusal after an attempt with
  // an unknown outcome, a takeover fences that attempt, and shows whether it has been applied.
  void AllowJobTakeover(JobTakeover job);
  // From now on, a write is sent only if an earlier attempt may have applied it. The others fail.
  void CancelWrites();
  // Fails all calls, now and later. The calls of other clients with a copy of these options fail
  // after their current attempts.
  void AbortCalls();

  // Fences the previous writer of the source `name` (docs/updates.md), which it creates if absent,
  // and calls UseOnlySession with the source's new session. No write may be pending or start
  // until `callback` runs. This and DeleteSource throw InputError for an invalid name.
  void OpenSource(std::string name, Callback<SourceState> callback);
  // Linearizable, and fences no writer.
  void ListSources(Callback<std::vector<SourceState>> callback);
  void DeleteSource(std::string name, Callback<std::monostate> callback);

  // Answers at the version floor or later, with ClientOptions::consistency. The floor includes this
  // client's writes, so a read after a write waits until that write is visible. One query is sent
  // as a GET, several as POST /v1/queries.
  void AnswerQueries(std::vector<Query> queries, Callback<QueryResults> callback);
  // Answers as `options` specify, whatever the floor is.
  void AnswerQueries(std::vector<Query> queries, const ReadOptions& options,
                     Callback<QueryResults> callback);

  // Answers at the version floor or later, with the body of GET /v1/tree/path,
  // POST /v1/link-queries, GET /v1/no-ops, POST /v1/tree/subtrees or
  // POST /v1/tree/connecting-subtree. A WhatIfQuery and a HeaviestLinksQuery have other methods.
  void AnswerAnalysis(AnalysisQuery query, Callback<boost::json::value> callback);

  // Returns the effect of 1 to kMaxUpdatesPerRequest updates on the tree at the version floor or
  // later, and stores nothing.
  void RunWhatIf(std::span<const Update> updates, Callback<WhatIfResult> callback);

  // Streams the tree at one version, the floor or later. It fails over only until the first call of
  // `on_links`; after an error the links received are incomplete.
  void Export(std::function<void(std::span<const Link>)> on_links, Callback<Version> callback);
  // The same for the candidate links of at most kMaxSitesPerQuery sites, or of the whole graph.
  void ExportLinks(LinkSelection selection, std::function<void(std::span<const Link>)> on_links,
                   Callback<Version> callback);
  // The same for the `limit` heaviest tree links, by descending (cost, link_id).
  void ExportHeaviestLinks(uint64_t limit, std::function<void(std::span<const Link>)> on_links,
                           Callback<Version> callback);
  // The same for the component of each site, under the links of at most `max_cost` or under all.
  void ExportComponents(std::optional<Cost> max_cost,
                        std::function<void(std::span<const SiteComponent>)> on_rows,
                        Callback<Version> callback);

  // Snapshots of the tree (docs/queries.md), which ReadOptions::at_version and
  // ClientOptions::at_version select. Without `snapshot_id`, a renewal applies to all snapshots at
  // `version`, and a release fails with CONFLICT if there are several. A new snapshot is at the
  // version floor or later.
  void CreateSnapshot(std::chrono::seconds ttl, Callback<SnapshotInfo> callback);
  void ListSnapshots(Callback<std::vector<SnapshotInfo>> callback);
  void RenewSnapshot(Version version, std::optional<uint64_t> snapshot_id, std::chrono::seconds ttl,
                     Callback<SnapshotInfo> callback);
  // Returns no snapshot if it had already ended.
  void ReleaseSnapshot(Version version, std::optional<uint64_t> snapshot_id,
                       Callback<std::vector<SnapshotInfo>> callback);
  // Streams the difference from the snapshot at `from_version` to the tree that Export would read.
  // It fails over only until the first call of `on_part`.
  using DiffConsumer = std::function<void(const TreeDiffHeader&, const TreeDiffPart&)>;
  void DiffTrees(Version from_version, DiffConsumer on_part, Callback<TreeDiffHeader> callback);

  // Streams consecutive changes after `from_version`, or the current version, and resumes on
  // another endpoint after a failure. When `on_change` returns false, `callback` gets the version
  // of that change.
  void Watch(std::optional<Version> from_version, std::function<bool(const TreeChange&)> on_change,
             Callback<Version> callback);

  // The body of GET /v1/status?detail=: {"node", "leader", "coordinator", "available", "healthy",
  // "version", "visible_version", "epoch", "truncated_version", "services": [{"node", "role",
  // "state", "metrics": {name: number}}]}.
  void GetStatus(std::string_view detail, Callback<boost::json::value> callback);
  // Sends any idempotent request whose response is JSON, with retries.
  void SendRequest(std::string method, std::string target, std::string body,
                   Callback<boost::json::value> callback);
  // The same for a POST whose bodies are binary.
  void PostBytes(std::string target, std::string body, Callback<std::string> callback);

  // The highest version of any response so far.
  std::optional<Version> GetVersionFloor() const;
  // The first Spantree-Cluster-Id of any response, also of an error.
  std::optional<uint64_t> GetFirstClusterId() const;
  // The Spantree-Generation-Id of the last successful call. Each recovery changes it.
  uint64_t GetGenerationId() const;
  // The number of attempts that failed and were repeated.
  uint64_t GetRetryCount() const;

 private:
  std::shared_ptr<class Transport> transport_;
  std::shared_ptr<class WriteSession> write_session_;
  std::shared_ptr<class ReadGroup> last_read_group_;
};

}  // namespace spantree
