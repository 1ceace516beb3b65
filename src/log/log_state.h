// The replicated state machine: a deterministic function of a log prefix. It reads no option and
// no clock, so members with different options still agree.
#pragma once

#include "log/catalog.h"
#include "log/log_header.h"
#include "log/pending_writes.h"
#include "log/session_table.h"
#include "raft/incarnation_table.h"

namespace spantree {

// Leaves 2^50 versions that a JSON number holds exactly.
inline constexpr uint64_t kMaxBaseVersion = (uint64_t{1} << 53) - (uint64_t{1} << 50);

class LogState {
 public:
  explicit LogState(const Snapshot& snapshot);

  // `entry` follows last_header().
  void Apply(const Entry& entry);
  std::shared_ptr<const Snapshot> MakeSnapshot() const;

  const LogHeader& last_header() const { return last_header_; }
  const Catalog& catalog() const { return catalog_; }
  const std::map<SessionId, Session>& sessions() const { return session_table_.sessions(); }
  const SessionTable& session_table() const { return session_table_; }
  const PendingWrites& pending_writes() const { return pending_writes_; }
  const wire::Placement& placement() const { return placement_; }
  uint64_t last_delta_hash() const { return last_delta_hash_; }
  uint64_t forced_recovery_count() const { return forced_recovery_count_; }
  Version truncated_version() const { return truncated_version_; }
  Epoch truncated_epoch() const { return truncated_epoch_; }
  // A slot below this version has to reload, because an epoch covers a later bulk run.
  Version min_slot_version() const { return min_slot_version_; }
  const wire::Restore& restore() const { return restore_; }
  Version GetRestoredVersion() const {
    return Version(restore_.base_version() + restore_.update_count());
  }
  wire::LogBounds GetBounds() const;

 private:
  void RecordVersionGap(const LogHeader& header);
  void RecordWrite(const Entry& entry);
  void EndSession(SessionId id);
  void ExpireSessions(Duration min_last_use);
  void ApplyCommand(const Entry& entry);
  void ApplyRestore(const LogHeader& header, const wire::Restore& restore);

  LogHeader last_header_;
  Catalog catalog_;
  SessionTable session_table_;
  PendingWrites pending_writes_;
  wire::Placement placement_;
  wire::LogMembers members_;
  wire::History history_;  // Only its timelines.
  IncarnationTable incarnations_;
  wire::Restore restore_;
  uint64_t last_delta_hash_ = 0;
  uint64_t forced_recovery_count_ = 0;
  std::optional<wire::FirstReleaseRecovery> first_release_recovery_;
  // A snapshot implies its own truncation point, and the entry that allowed it comes after it.
  Version truncated_version_;
  Epoch truncated_epoch_;
  // A snapshot omits these: every slot has a checkpoint beyond the updates that it replaces.
  Version first_bulk_version_;  // Of the latest run.
  Version min_slot_version_;
};

}  // namespace spantree
