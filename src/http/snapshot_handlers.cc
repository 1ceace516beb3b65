// The routes under /v1/snapshots (docs/queries.md).
#include <boost/json/serialize.hpp>

#include "format/fields.h"
#include "format/json_snapshots.h"
#include "http/handlers.h"

namespace spantree {
namespace {

using Action = SnapshotCall::Action;

// Throws InputError.
SnapshotCall ParseCall(Action action, const Request& request) {
  SnapshotCall call{action};
  if (action == Action::kRenew || action == Action::kRelease) {
    call.version = Version(ParseUnsigned("version", request.path_argument));
    call.snapshot_id = request.target.FindUnsigned<uint64_t>("snapshot_id");
    if (call.snapshot_id == 0) throw InputError("snapshot_id 0 is not the id of any snapshot");
  }
  call.id_prefix = request.target.FindUnsigned<uint64_t>("id_prefix");
  if (call.id_prefix > GetSnapshotIdPrefix(UINT64_MAX)) {
    throw InputError(fmt::format("id_prefix {} has more than {} bits", *call.id_prefix,
                                 kSnapshotIdPrefixBitCount));
  }
  if (action != Action::kCreate && action != Action::kRenew) return call;
  if (const auto ttl =
          MergeParameter(request.target, "ttl_s", ParseSnapshotRequest(request.body))) {
    if (*ttl == 0 || std::cmp_greater(*ttl, kMaxSnapshotTtl.count())) {
      throw InputError(
          fmt::format("ttl_s {} is not between 1 and {}", *ttl, kMaxSnapshotTtl.count()));
    }
    call.ttl = std::chrono::seconds(*ttl);
  }
  return call;
}

HandlerResult AnswerCall(Connection& connection, SnapshotCall call) {
  const auto snapshots =
      co_await connection.CallApi<std::vector<SnapshotInfo>>(&Api::CallSnapshots, call);
  if (!snapshots) {
    co_return call.action == Action::kList ? MakeErrorResponse(snapshots.error())
                                           : MakeWriteErrorResponse(snapshots.error());
  }
  if (call.action == Action::kList || call.action == Action::kRelease)
    co_return Response{serialize(FormatSnapshots(*snapshots)) + '\n'};
  const SnapshotInfo snapshot = std::ranges::max(*snapshots, {}, &SnapshotInfo::ttl);
  connection.RaiseVersionFloor(snapshot.version);
  co_return Response{serialize(FormatSnapshot(snapshot)) + '\n'};
}

}  // namespace

HandlerResult HandleCreateSnapshot(Connection& connection, Request& request) {
  return AnswerCall(connection, ParseCall(Action::kCreate, request));
}

HandlerResult HandleListSnapshots(Connection& connection, Request& request) {
  return AnswerCall(connection, ParseCall(Action::kList, request));
}

HandlerResult HandleRenewSnapshot(Connection& connection, Request& request) {
  return AnswerCall(connection, ParseCall(Action::kRenew, request));
}

HandlerResult HandleReleaseSnapshot(Connection& connection, Request& request) {
  return AnswerCall(connection, ParseCall(Action::kRelease, request));
}

}  // namespace spantree
