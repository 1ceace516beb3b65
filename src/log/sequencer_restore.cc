// The start of a restore (docs/recovery.md). Its updates are ordinary writes of one session.
#include "log/lost_versions.h"
#include "log/messages.h"
#include "log/sequencer.h"

namespace spantree {
namespace {

// True if the log has no update and no restore. A recovery then loses all versions between
// the end of the previous gap and that of its own.
bool IsUnused(const LogState& state) {
  const auto& ranges = state.restore().lost_versions().ranges();
  // A merged range can contain updates.
  if (state.restore().base_version() > 0 || ranges.size() >= LostVersions::kMaxRangeCount) {
    return false;
  }
  uint64_t gap_end = 0;
  for (const wire::VersionRange& range : ranges) {
    if (range.first() != gap_end + 1) return false;
    gap_end = range.last() + 1;
  }
  return state.last_header().version.value == gap_end;
}

// A recovery may have skipped beyond the requested base version.
void RaiseBaseVersion(wire::Restore& restore, Version min_version) {
  if (restore.base_version() >= min_version.value) return;
  if (restore.has_lost_versions()) {
    AddLostVersions(*restore.mutable_lost_versions(), Version(restore.base_version() - 1),
                    min_version);
  }
  restore.set_base_version(min_version.value);
}

std::optional<Error> CheckRestore(const LogState& state, const wire::Restore& restore) {
  const uint64_t last_version = state.last_header().version.value;
  const wire::Restore& previous = state.restore();
  const auto previous_session = state.sessions().find(SessionId(previous.session()));
  if (previous_session != state.sessions().end() &&
      previous_session->second.creation_index >
          state.sessions().at(SessionId(restore.session())).creation_index) {
    return Error{wire::CONFLICT,
                 fmt::format("the restore has passed to session {}, which is newer than session {}",
                             previous.session(), restore.session())};
  }
  if (restore.base_version() == 0 ||
      std::max(restore.base_version(), restore.update_count()) > kMaxBaseVersion) {
    return Error{
        wire::INVALID_ARGUMENT,
        fmt::format("base_version={} must be positive, and it and update_count={} at most {}",
                    restore.base_version(), restore.update_count(), kMaxBaseVersion)};
  }
  if (!AreLostVersionsValid(restore.lost_versions(), Version(restore.base_version()))) {
    return Error{
        wire::INVALID_ARGUMENT,
        fmt::format("lost_versions must be at most {} ascending ranges below base_version={}",
                    LostVersions::kMaxRangeCount, restore.base_version())};
  }
  const bool is_resumed = previous.backup_checksum() == restore.backup_checksum() &&
                          last_version <= state.GetRestoredVersion().value;
  if (IsUnused(state) || is_resumed) return std::nullopt;
  return Error{
      wire::INVALID_ARGUMENT,
      fmt::format("a restore needs a new cluster, but this one is at version {}{}", last_version,
                  last_version < state.GetRestoredVersion().value
                      ? " of the restore of another backup"
                      : "")};
}

}  // namespace

std::optional<Error> CheckRestoreIsComplete(const LogState& state) {
  if (state.last_header().version >= state.GetRestoredVersion()) return std::nullopt;
  return MakeRestoreError(state.last_header().version, state.GetRestoredVersion());
}

void Sequencer::StartRestore(const Caller& caller, const wire::Restore& restore) {
  if (const auto refusal = CheckStorage()) return rpc_.ReplyWithError(caller, *refusal);
  std::optional<Error> error = CheckSession(SessionId(restore.session()));
  if (!error) error = CheckRestore(tail_, restore);
  if (error) return RefuseFinally(caller, *error);
  wire::LogCommand command;
  *command.mutable_restore() = restore;
  command.mutable_restore()->clear_skipped_version_count();
  const bool is_first = IsUnused(tail_);
  if (is_first) RaiseBaseVersion(*command.mutable_restore(), tail_.last_header().version + 1);
  std::string payload = command.SerializeAsString();
  LogHeader header = MakeNextHeader(EntryKind::kCommand, ComputeChecksum(payload));
  if (is_first) header.version = header.epoch_version = Version(command.restore().base_version());
  AppendEntry(header, std::move(payload));

  wire::Message message;
  wire::Restore& reply = *message.mutable_log()->mutable_restore() = tail_.restore();
  reply.set_stored_update_count(tail_.last_header().version.value - reply.base_version() -
                                reply.skipped_version_count());
  replies_.ReplyAfterCommit(caller, std::move(message));
}

}  // namespace spantree
