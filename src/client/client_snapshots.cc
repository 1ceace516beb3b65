// The methods of Client for snapshots and diffs.
#include <boost/json/parse.hpp>
#include <random>

#include "client/client.h"
#include "client/streams.h"
#include "format/json_snapshots.h"

namespace spantree {
namespace {

using boost::asio::awaitable;

// A node waits this long for a replica that has to reach the version.
constexpr Duration kReplicaAllowance = std::chrono::milliseconds(1500);
// A creation that fails may leave a snapshot that nobody releases, so it asks for no more than this
// and then renews.
constexpr std::chrono::seconds kMaxInitialTtl(30);

template <class Value>
awaitable<Result<Value>> CallSnapshots(Transport& transport, HttpRequest request,
                                       Value (*parse)(const boost::json::value&)) {
  const auto response = co_await transport.SendWithRetries(
      request, transport.GetAttemptTimeout(0) + kReplicaAllowance, nullptr);
  co_return ParseResponse(response,
                          [&](std::string_view text) { return parse(boost::json::parse(text)); });
}

awaitable<Result<SnapshotInfo>> SendRenewal(Transport& transport, Version version,
                                            std::optional<uint64_t> snapshot_id,
                                            std::chrono::seconds ttl) {
  std::string target = fmt::format("/v1/snapshots/{}/renew?ttl_s={}", version, ttl.count());
  if (snapshot_id) target += fmt::format("&snapshot_id={}", *snapshot_id);
  return CallSnapshots(transport, {"POST", std::move(target)}, ParseSnapshot);
}

awaitable<Result<std::vector<SnapshotInfo>>> SendRelease(Transport& transport, Version version,
                                                         std::optional<uint64_t> snapshot_id) {
  std::string target = fmt::format("/v1/snapshots/{}", version);
  if (snapshot_id) target += fmt::format("?snapshot_id={}", *snapshot_id);
  return CallSnapshots(transport, {"DELETE", std::move(target)}, ParseSnapshots);
}

// Releases the other snapshots with the id prefix of `created`. If that fails, they expire.
awaitable<void> ReleaseDuplicates(Transport& transport, SnapshotInfo created) {
  const HttpRequest request{"GET", "/v1/snapshots"};
  const auto snapshots = co_await CallSnapshots(transport, request, ParseSnapshots);
  if (!snapshots) co_return;
  for (const SnapshotInfo& snapshot : *snapshots) {
    if (snapshot.snapshot_id != created.snapshot_id &&
        GetSnapshotIdPrefix(snapshot.snapshot_id) == GetSnapshotIdPrefix(created.snapshot_id)) {
      co_await SendRelease(transport, snapshot.version, snapshot.snapshot_id);
    }
  }
}

// Each attempt whose response is lost may have created a snapshot too.
awaitable<Result<SnapshotInfo>> PinCurrentTree(Transport& transport, std::chrono::seconds ttl) {
  std::random_device random_device;
  const uint64_t id_prefix =
      std::uniform_int_distribution<uint64_t>(0, GetSnapshotIdPrefix(UINT64_MAX))(random_device);
  const std::string target = fmt::format("/v1/snapshots?ttl_s={}", ttl.count());
  HttpRequest request{"POST", fmt::format("{}&id_prefix={}", target, id_prefix)};
  const uint64_t retry_count = transport.retry_count();
  const Result<SnapshotInfo> snapshot = co_await CallSnapshots(transport, request, ParseSnapshot);
  // Release 0.2.0 does not know the parameter.
  if (!snapshot && snapshot.error().code == wire::INVALID_ARGUMENT) {
    request.target = target;
    co_return co_await CallSnapshots(transport, request, ParseSnapshot);
  }
  if (snapshot && transport.retry_count() > retry_count)
    co_await ReleaseDuplicates(transport, *snapshot);
  co_return snapshot;
}

awaitable<Result<SnapshotInfo>> SendCreation(Transport& transport, std::chrono::seconds ttl) {
  // The node refuses an invalid ttl before it creates anything.
  const auto initial_ttl = ttl > kMaxSnapshotTtl ? ttl : std::min(ttl, kMaxInitialTtl);
  const Version floor = transport.version_floor().value_or(Version());
  Result<SnapshotInfo> snapshot = co_await PinCurrentTree(transport, initial_ttl);
  // The current tree omits the rows of an open bulk run, which the floor may include.
  while (snapshot && snapshot->version < floor) {
    // If the release fails, the snapshot expires.
    co_await SendRelease(transport, snapshot->version, snapshot->snapshot_id);
    const HttpRequest read{.target = FormatLocalTotalTarget(floor)};
    const auto tree =
        co_await transport.SendWithRetries(read, transport.GetAttemptTimeout(0), nullptr);
    if (!tree) co_return tree.error();
    snapshot = co_await PinCurrentTree(transport, initial_ttl);
  }
  if (!snapshot) co_return snapshot;
  transport.RaiseVersionFloor(snapshot->version);
  if (const auto error = co_await transport.CheckVersionGaps()) co_return *error;
  if (initial_ttl == ttl) co_return snapshot;
  co_return co_await SendRenewal(transport, snapshot->version, snapshot->snapshot_id, ttl);
}

}  // namespace

void Client::CreateSnapshot(std::chrono::seconds ttl, Callback<SnapshotInfo> callback) {
  transport_->Spawn([&transport = *transport_, ttl] { return SendCreation(transport, ttl); },
                    std::move(callback));
}

void Client::ListSnapshots(Callback<std::vector<SnapshotInfo>> callback) {
  transport_->Spawn(
      [&transport = *transport_] {
        return CallSnapshots(transport, {"GET", "/v1/snapshots"}, ParseSnapshots);
      },
      std::move(callback));
}

void Client::RenewSnapshot(Version version, std::optional<uint64_t> snapshot_id,
                           std::chrono::seconds ttl, Callback<SnapshotInfo> callback) {
  transport_->Spawn(
      [=, &transport = *transport_] { return SendRenewal(transport, version, snapshot_id, ttl); },
      std::move(callback));
}

void Client::ReleaseSnapshot(Version version, std::optional<uint64_t> snapshot_id,
                             Callback<std::vector<SnapshotInfo>> callback) {
  transport_->Spawn(
      [=, &transport = *transport_] { return SendRelease(transport, version, snapshot_id); },
      std::move(callback));
}

void Client::DiffTrees(Version from_version, DiffConsumer on_part,
                       Callback<TreeDiffHeader> callback) {
  transport_->Spawn(
      [&transport = *transport_, from_version, on_part = std::move(on_part)] {
        return StreamDiff(transport, from_version, on_part);
      },
      std::move(callback));
}

}  // namespace spantree
