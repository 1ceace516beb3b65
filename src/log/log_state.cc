#include "log/log_state.h"

#include "graph/array_codec.h"
#include "log/lost_versions.h"
#include "log/version_gap.h"
#include "raft/history.h"

namespace spantree {
namespace {

wire::LostVersions GetLostVersions(const wire::Restore& restore) {
  wire::LostVersions lost_versions = restore.lost_versions();
  // Release 0.1.0 did not record the backup's version, so any earlier version may be lost.
  if (!restore.has_lost_versions()) {
    AddLostVersions(lost_versions, Version(0), Version(restore.base_version()));
  }
  return lost_versions;
}

}  // namespace

LogState::LogState(const Snapshot& snapshot)
    : last_header_(ToLogHeader(snapshot.last_header)),
      truncated_version_(last_header_.version),
      truncated_epoch_(last_header_.epoch) {
  wire::LogSnapshot state;
  SPANTREE_CHECK(state.ParseFromString(snapshot.encoded), "index={}", last_header_.index);
  catalog_ = Catalog(state.catalog());
  for (const wire::LogSnapshot::Session& session : state.sessions()) {
    session_table_.AddSession(
        SessionId(session.id()),
        {session.last_sequence(), Duration(session.last_use_us()),
         DecodeArray<AppliedWrite>(session.recent_writes()), session.creation_index()});
  }
  for (const wire::Job& job : state.catalog().jobs()) {
    if (const SessionId id(job.session()); !sessions().contains(id)) EndSession(id);
  }
  placement_ = state.placement();
  members_ = snapshot.members;
  history_ = snapshot.history;
  incarnations_ = IncarnationTable(snapshot.incarnations);
  restore_ = state.restore();
  last_delta_hash_ = state.last_delta_hash();
  forced_recovery_count_ = state.forced_recovery_count();
  if (state.has_first_release_recovery()) first_release_recovery_ = state.first_release_recovery();
}

std::shared_ptr<const Snapshot> LogState::MakeSnapshot() const {
  wire::LogSnapshot state;
  *state.mutable_catalog() = catalog_.MakeSnapshot();
  for (const auto& [id, session] : sessions()) {
    wire::LogSnapshot::Session& encoded = *state.add_sessions();
    encoded.set_id(id.value);
    encoded.set_last_sequence(session.last_sequence);
    encoded.set_last_use_us(session.last_use.count());
    encoded.set_creation_index(session.creation_index);
    encoded.set_recent_writes(EncodeArray(session.recent_writes));
  }
  *state.mutable_placement() = placement_;
  *state.mutable_members() = members_;
  *state.mutable_history() = history_;
  *state.mutable_incarnations() = incarnations_.Encode();
  *state.mutable_restore() = restore_;
  state.set_last_delta_hash(last_delta_hash_);
  state.set_forced_recovery_count(forced_recovery_count_);
  if (first_release_recovery_) *state.mutable_first_release_recovery() = *first_release_recovery_;
  state.mutable_last_header()->assign(GetStructBytes(last_header_));
  return std::make_shared<const Snapshot>(Snapshot{ToEntryHeader(last_header_),
                                                   state.SerializeAsString(), members_, history_,
                                                   state.incarnations()});
}

wire::LogBounds LogState::GetBounds() const {
  wire::LogBounds bounds;
  bounds.set_truncated_version(truncated_version_.value);
  bounds.set_truncated_epoch(truncated_epoch_.value);
  bounds.set_last_version(last_header_.version.value);
  bounds.set_last_epoch(last_header_.epoch.value);
  bounds.set_last_epoch_version(last_header_.epoch_version.value);
  bounds.set_forced_recovery_count(forced_recovery_count_);
  if (first_release_recovery_) *bounds.mutable_first_release_recovery() = *first_release_recovery_;
  bounds.set_base_version(restore_.base_version());
  bounds.set_base_epoch(restore_.base_epoch());
  const wire::LostVersions lost_versions = GetLostVersions(restore_);
  if (lost_versions.ByteSizeLong() > 0) *bounds.mutable_lost_versions() = lost_versions;
  bounds.set_restored_version(std::max(GetRestoredVersion(), GetGapEnd(lost_versions)).value);
  return bounds;
}

void LogState::Apply(const Entry& entry) {
  const LogHeader header = ToLogHeader(entry.header);
  if (header.kind == EntryKind::kCommand) ApplyCommand(entry);
  SPANTREE_CHECK(
      header.index == last_header_.index + 1 && GetPreviousVersion(header) == last_header_.version,
      "index={} version={} follows index={} version={}", header.index, header.version,
      last_header_.index, last_header_.version);
  if (CountSkippedVersions(header) > 0) RecordVersionGap(header);
  if (header.bulk_role == BulkRole::kStart) {
    first_bulk_version_ = last_header_.version + 1;
    pending_writes_.RecordBulkRunStart(first_bulk_version_);
  }
  if (header.kind == kDeltaEntry) {
    if (header.epoch_version >= first_bulk_version_) min_slot_version_ = first_bulk_version_;
    last_delta_hash_ = header.payload_hash;
    pending_writes_.RecordEpoch(header.epoch_version);
  } else if (header.kind == kUpdatesEntry) {
    RecordWrite(entry);
  }
  last_header_ = header;
}

// The lost history may have other updates at the versions after the last epoch. No read sees this
// log's updates at those versions, so a retry reports them with the last versions of the gap.
// Sessions outlive only the gaps of earlier releases.
void LogState::RecordVersionGap(const LogHeader& header) {
  const uint64_t skipped_count = CountSkippedVersions(header);
  wire::LostVersions lost_versions = GetLostVersions(restore_);
  const Version last_visible_version = std::max(header.epoch_version, GetGapEnd(lost_versions));
  // A recovery that distrusts the last delta starts its timeline at an earlier epoch.
  const wire::Timeline& timeline = GetLastTimeline(history_);
  const Version last_certain_version =
      timeline.is_offline_recovery()
          ? std::min(header.epoch_version, Version(timeline.base_epoch_version()))
          : header.epoch_version;
  AddLostVersions(lost_versions, last_certain_version, last_visible_version + skipped_count);
  *restore_.mutable_lost_versions() = std::move(lost_versions);
  session_table_.ShiftVersionsAfter(last_visible_version, skipped_count);
  catalog_.job_table().SkipVersions(skipped_count);
  if (restore_.base_version() > 0 && last_header_.version <= GetRestoredVersion()) {
    restore_.set_update_count(restore_.update_count() + skipped_count);
    restore_.set_skipped_version_count(restore_.skipped_version_count() + skipped_count);
  }
}

void LogState::RecordWrite(const Entry& entry) {
  const LogHeader header = ToLogHeader(entry.header);
  const std::string_view prefix = entry.GetPrefix();
  wire::WriteEffects effects;
  SPANTREE_CHECK(effects.ParseFromArray(prefix.data(), static_cast<int>(prefix.size())), "index={}",
                 header.index);
  const size_t name_byte_offset = catalog_.CountSiteNameBytes();
  catalog_.RecordWrite(header.session, last_header_.version, header.update_count, effects);
  const bool has_session = header.session != SessionId();
  const bool is_bulk = header.bulk_role != BulkRole::kNone;
  if (header.update_count > 0) {
    const wire::Job* job =
        has_session ? catalog_.job_table().FindJobOfSession(header.session) : nullptr;
    pending_writes_.RecordWrite(header.session, job, header.version, is_bulk);
  }
  if (!effects.new_site_names().empty()) {
    // A write that is confirmed without an epoch still reveals the earlier ones of its session.
    const bool awaits_epoch = header.update_count > 0 && !is_bulk;
    pending_writes_.RecordSiteNames(
        name_byte_offset,
        awaits_epoch ? header.version : pending_writes_.GetSessionVersion(header.session));
  }
  if (!has_session) return;
  const uint64_t request_hash = prefix.empty() ? header.payload_hash : effects.request_hash();
  session_table_.RecordWrite(header.session, header.sequence, header.log_time,
                             {{last_header_.version + 1, header.version}, request_hash});
}

void LogState::EndSession(SessionId id) {
  session_table_.RemoveSession(id);
  catalog_.job_table().HandleSessionEnd(id);
  catalog_.link_id_guards().RemoveGuard(id);
}

void LogState::ExpireSessions(Duration min_last_use) {
  for (auto next = sessions().begin(); next != sessions().end();) {
    const auto& [id, session] = *next++;
    if (session.last_use < min_last_use) EndSession(id);
  }
}

void LogState::ApplyRestore(const LogHeader& header, const wire::Restore& restore) {
  if (header.version > last_header_.version) {
    restore_ = restore;
    restore_.clear_sources();
    for (const wire::Job& source : restore.sources()) {
      EndSession(catalog_.job_table().RestoreSource(source));
    }
    restore_.set_base_epoch(header.epoch.value);
    truncated_epoch_ = header.epoch;
    // The truncation makes every replica recover, from the empty state at the base version.
    truncated_version_ = last_header_.version = Version(restore.base_version());
  } else if (restore.session() != restore_.session()) {
    EndSession(SessionId(restore_.session()));
    restore_.set_session(restore.session());
  }
}

void LogState::ApplyCommand(const Entry& entry) {
  const LogHeader header = ToLogHeader(entry.header);
  wire::LogCommand command;
  SPANTREE_CHECK(command.ParseFromString(*entry.payload), "index={}", header.index);
  if (command.has_members()) members_ = command.members();
  incarnations_.RecordCommand(entry.header.GetPosition(), command, members_);
  if (command.has_timeline()) {
    forced_recovery_count_ +=
        command.timeline().forced_count() - GetLastTimeline(history_).forced_count();
    AppendTimeline(history_, command.timeline());
    // A session may have lost requests, for which its later ones would wait forever.
    if (command.timeline().is_offline_recovery()) ExpireSessions(Duration::max());
  }
  if (command.has_create_session()) {
    session_table_.AddSession(SessionId(command.create_session()),
                              {.last_use = header.log_time, .creation_index = header.index});
  } else if (command.has_expire_sessions_before_us()) {
    ExpireSessions(Duration(command.expire_sessions_before_us()));
  } else if (command.has_evict_sessions()) {
    for (const uint64_t id : command.evict_sessions().ids()) EndSession(SessionId(id));
  } else if (command.catalog().has_renew_session()) {
    session_table_.RenewSession(SessionId(command.catalog().renew_session()), header.log_time);
  } else if (command.has_catalog()) {
    if (command.catalog().has_start_job()) {
      pending_writes_.RecordJobStart(command.catalog().start_job());
    }
    EndSession(catalog_.Apply(command.catalog()));
    EndSession(SessionId(command.catalog().delete_source().session()));
  } else if (command.has_reset_job_of_session()) {
    catalog_.job_table().ResetCount(SessionId(command.reset_job_of_session()));
  } else if (command.has_next_job_checksum()) {
    const wire::Job& job = command.next_job_checksum();
    catalog_.job_table().SetNextChecksum(SessionId(job.session()), job.next_checksum());
  } else if (command.has_link_id_conflicts()) {
    for (const wire::LinkIdGuard& conflict : command.link_id_conflicts().guards()) {
      catalog_.link_id_guards().RecordConflict(conflict);
    }
  } else if (command.has_forced_recovery()) {
    ++forced_recovery_count_;
    first_release_recovery_.emplace().set_epoch(header.epoch.value);
    first_release_recovery_->set_version(header.epoch_version.value);
  } else if (command.has_restore()) {
    ApplyRestore(header, command.restore());
  } else if (command.has_placement()) {
    placement_ = command.placement();
  } else if (command.has_truncation()) {
    truncated_version_ = std::max(truncated_version_, Version(command.truncation().version()));
    truncated_epoch_ = std::max(truncated_epoch_, Epoch(command.truncation().epoch()));
  }
}

}  // namespace spantree
