// Access to the replicated log from any service. It finds the leader and follows leader changes.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "graph/update.h"
#include "io/rpc.h"
#include "log/leader_caller.h"
#include "log/lost_versions.h"
#include "log/payload_exchange.h"

namespace spantree {

class Witness;

struct WriteRequest {
  std::optional<SessionId> session;
  uint64_t sequence = 0;
  uint32_t update_count = 0;  // Up to kMaxUpdatesPerRequest; 0 only with source_offset.
  std::string encoded_updates;
  // Lets a request of puts join a bulk run. Success then means stored, but not soon visible.
  BulkRole bulk_role = BulkRole::kNone;
  std::string site_names;  // As in SiteNameTable::lines(). A refused request stores none of them.
  std::optional<uint64_t> job_checksum;  // Stored with the updates in the session's job.
  wire::LookAlikeKeys look_alike_keys;   // Of `site_names`.
  AbandonmentCheck is_abandoned;
  // Stored with the updates in the session's source. Without updates, the result is VersionRange().
  std::optional<std::string> source_offset;
};

// The updates (from_version, version] of one or more whole requests.
struct UpdateRecord {
  Version from_version;
  Version version;
  std::string encoded_updates;
  BulkRole bulk_role = BulkRole::kNone;  // Not set in a filtered read.
};

// Epoch `epoch` ends at `version`. The log does not interpret `payload`.
struct DeltaRecord {
  Epoch epoch;
  Version version;
  NodeId coordinator = 0;
  std::string payload;
};

// What one log replica knows to be committed.
struct LogBounds {
  Version truncated_version;  // Updates above it are retained.
  Epoch truncated_epoch;      // Deltas above it are retained.
  Version last_version;       // Of the last update.
  Epoch last_epoch;           // Of the last delta.
  Version last_epoch_version;
  // From ReadBounds only: no acknowledged write and no epoch has a higher version. Under overload
  // it stays near the last epoch, while `last_version` runs ahead.
  Version observable_version;
  // State that was derived under a lower count may contain entries that the log has lost.
  uint64_t forced_recovery_count = 0;
  // The graph is empty at the first, and a partly restored backup before the second. Both are 0
  // without a restore.
  Version base_version;
  Version restored_version;
  Epoch base_epoch;  // At base_version.
  LostVersions lost_versions;
  // As in wire::FirstReleaseRecovery.
  Epoch first_release_recovery_epoch;
  Version first_release_recovery_version;
  uint64_t placement_revision = 0;  // From ReadBounds only: that of the committed map.
};

// A delta payload that a reader has already, so that the log need not send it.
struct KnownPayload {
  explicit KnownPayload(std::string payload_bytes);

  std::string bytes;
  uint64_t checksum;
};

// Whether a forest replica that reads all updates gets their bytes from the relays.
enum class SubscriptionKind : uint8_t {
  kNone,
  kIdle,
  kBusy,  // Epochs wait for it, so it relays only if too few others do.
};

struct ReadRequest {
  Version after_version;                   // A request boundary.
  std::optional<Version> through_version;  // A request boundary.
  std::optional<Epoch> after_epoch;        // If absent, no deltas are returned.
  std::optional<Slot> filter;              // Omits the updates of other slots.
  bool prefer_leader = false;              // The leader learns of a commit one hop earlier.
  std::shared_ptr<const KnownPayload> known_payload;
  // Spends equal time at each follower, so that a faster one serves more of a large stream.
  bool rotates_followers = false;
  SubscriptionKind subscription = SubscriptionKind::kNone;
};

// A bounded prefix, in log order, of the requested committed records. Both lists are gapless.
// Without a filter there is one UpdateRecord per request.
struct ReadResult {
  std::vector<UpdateRecord> updates;
  std::vector<DeltaRecord> deltas;
  LogBounds bounds;
};

class LogClient {
 public:
  // It learns later lists than `members` from the replicas that it can still reach. `witness` is
  // that of its node, or null outside a cluster's services.
  LogClient(Rpc& rpc, FailureMonitor& monitor, wire::LogMembers members,
            const RelayOptions& relay_options, const Witness* witness = nullptr);

  // Passes on a committed list from another source. An older one is ignored.
  void UpdateMembers(const wire::LogMembers& members) { leader_caller_.UpdateMembers(members); }
  // The smallest RelayOptions::max_cache_bytes of a member. It limits the proposals that are
  // streamed.
  void SetMemberCacheBytes(uint64_t byte_count);
  const wire::LogMembers& members() const { return leader_caller_.members(); }
  std::optional<NodeId> leader() const { return leader_caller_.leader(); }

  // Handles a message with a `log` body that is not a reply.
  void HandleMessage(const Caller& caller, wire::LogMessage& message);

  void CreateSession(Callback<SessionId> callback);
  // Any error but OUTCOME_UNKNOWN means that this call applied nothing, and never will.
  void Write(WriteRequest request, Callback<VersionRange> callback);
  // See log/catalog.h. Errors are as for Write, and every request can be repeated.
  void CallCatalog(wire::CatalogRequest request, Callback<wire::CatalogReply> callback);
  // Starts a restore in an empty log, or gives that of the same backup a new session. Idempotent.
  void StartRestore(const wire::Restore& restore, Callback<wire::Restore> callback);
  // Commits `delta` if the last epoch is delta.epoch - 1; otherwise the error is STALE_EPOCH. After
  // any other error the outcome is unknown. Its updates and its base epoch must be committed.
  void CommitDelta(DeltaRecord delta, Callback<Epoch> callback);
  // True if the followers would relay a write or delta of this size to all members.
  bool CanStreamPayload(size_t byte_count) const;
  // As CommitDelta, but the relays also pass the payload to the forest services of `forest_nodes`,
  // which get it from ReceivePayload with the returned range. Requires CanStreamPayload.
  wire::StreamRange StreamDelta(DeltaRecord delta, std::span<const NodeId> forest_nodes,
                                Callback<Epoch> callback);
  // Waits for the chunks of `range`, and fetches the missing ones from `source`.
  void ReceivePayload(Address source, const wire::StreamRange& range,
                      Callback<std::string> callback);
  // Linearizable: the bounds include everything committed before this call. Concurrent calls are
  // batched. Fails with UNAVAILABLE within 0.5 s if no majority is reachable.
  void ReadBounds(Callback<LogBounds> callback);
  // Returns as soon as there is a record, or an empty result after about 50 ms. The error is
  // HISTORY_TRUNCATED if the first requested record is gone; after any other, call again at once:
  // the client paces retries and moves away from a replica that is silent, behind or partitioned.
  void Read(const ReadRequest& request, Callback<ReadResult> callback);
  // Sends an idempotent request that is not the log's own to the leader's log service. Unless
  // `kind` is kRepeatable, errors are as for Write.
  void CallLeader(wire::Message request, CallKind kind, Callback<wire::Message> callback);

 private:
  void ProposePayload(wire::Message message, CallKind kind, Callback<wire::Message> callback,
                      AbandonmentCheck is_abandoned = nullptr);
  wire::Message EncodeDelta(DeltaRecord delta) const;
  // Replaces the payload of `proposal` by a reference. The stream ends with `callback`.
  void StreamPayload(wire::Proposal& proposal, std::span<const NodeId> forest_nodes,
                     Callback<wire::Message>& callback);
  // The voters that relay this client's streams.
  std::vector<NodeId> ListRelays() const;
  void AddSubscription(const ReadRequest& request, wire::Message& message) const;
  void SendBoundsRequest();
  // The parameters are those of ReadRequest.
  std::vector<NodeId> ListReplicas(bool prefer_leader, bool rotates_followers) const;
  ReplyAction ReviewReadReply(NodeId replica, Result<wire::Message>& reply);

  Rpc& rpc_;
  const Timeouts& timeouts_;
  const Witness* witness_;
  LeaderCaller leader_caller_;
  Balancer read_balancer_;
  PayloadExchange exchange_;
  uint64_t max_stream_bytes_ = exchange_.options().GetMaxStreamBytes();
  uint64_t open_stream_bytes_ = 0;  // The chunk cache has the only copy of these.
  bool can_subscribe_ = false;
  std::vector<Callback<LogBounds>> bounds_callbacks_;  // For the next request.
  Lifetime lifetime_;
};

}  // namespace spantree
