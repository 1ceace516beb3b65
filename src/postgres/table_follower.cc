#include "postgres/table_follower.h"

#include <ranges>

#include "format/fields.h"
#include "graph/check.h"
#include "postgres/lost_links.h"
#include "postgres/replication_stream.h"
#include "postgres/sync_log.h"

namespace spantree::postgres {
namespace {

// A repeated copy writes little log, so a further one would lose its slot too.
constexpr int kMaxSlotInvalidationCount = 3;

// From this version on, UPDATE and DELETE fail on a table whose replica identity has a generated
// column that a publication omits. Earlier versions cannot publish such columns.
constexpr int kGeneratedColumnsServerVersion = 18'00'00;

// A successor ends this session, which could otherwise keep locks or create a slot after its start.
Connection OpenFencedSession(const Connection& sibling, const std::string& schema, SyncLock lock,
                             const SyncOwner& owner) {
  Connection connection = sibling.OpenSibling(
      lock == SyncLock::kSlotCreation ? Connection::Mode::kReplication : Connection::Mode::kSql);
  AcquireLock(connection, schema, lock, owner);
  return connection;
}

// Returns the LSN at which the slot starts. `reader` gets a transaction with the snapshot there.
Lsn CreateSlot(const std::string& name, const SyncOwner& owner, Connection& reader) {
  Connection replication = OpenFencedSession(reader, name, SyncLock::kSlotCreation, owner);
  const SqlRows slot = replication.Execute(
      fmt::format("CREATE_REPLICATION_SLOT {} LOGICAL pgoutput (SNAPSHOT 'export')", name));
  reader.Execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY");
  reader.Execute(fmt::format("SET TRANSACTION SNAPSHOT '{}'", slot.GetText(0, 2)));
  return ParseLsn(slot.GetText(0, 1));
}

void DropSlot(Connection& connection, const std::string& name) {
  connection.Execute(
      "SELECT pg_drop_replication_slot(slot_name) FROM pg_replication_slots WHERE slot_name = $1",
      {name});
}

// A program that replaces the table may take several transactions to drop it, create it, and add
// its columns and its key. A connector that `is_running` waits for that.
SourceTable DescribeFollowedTable(Connection& connection, const SyncOptions& options,
                                  bool is_running) try {
  return DescribeTable(connection, options);
} catch (const std::runtime_error& error) {
  if (!is_running || IsTablePublished(connection, options)) throw;
  throw TransientError(fmt::format("waiting for the table's replacement: {}", error.what()));
}

// A migration may also drop the primary key, and add another one later.
SourceTable DescribeResolvedTable(Connection& connection, SyncOptions& options,
                                  bool is_running) try {
  if (!is_running) options.table = ResolveTableName(connection, options);
  return DescribeFollowedTable(connection, options, is_running);
} catch (const ReplicaIdentityError& error) {
  if (!is_running) throw;
  throw TransientError(error.what());
}

bool HasMappedLinkKeys(Connection& connection, const std::string& schema) {
  return connection.Execute(fmt::format("SELECT FROM {}.link_keys LIMIT 1", schema)).GetRowCount() >
         0;
}

// A line of the history is "TIMELINE<tab>END_LSN<tab>REASON", and the last one is the parent's.
// Returns nullopt if the server lacks the history file.
std::optional<Lsn> ReadTimelineStart(Connection& connection) {
  if (connection.server().timeline == 1) return Lsn(0);
  Connection replication = connection.OpenSibling(Connection::Mode::kReplication);
  std::string history;
  try {
    history = replication.Execute(fmt::format("TIMELINE_HISTORY {}", connection.server().timeline))
                  .GetText(0, 1);
  } catch (const TransientError&) {
    return std::nullopt;
  }
  const SqlRows lsns = connection.Execute(
      R"(SELECT max(line[1]::pg_lsn) FROM regexp_matches($1, '^\d+\t(\S+)', 'gn') AS line)",
      {history});
  return ParseLsn(lsns.GetText(0, 0));
}

}  // namespace

TableFollower::TableFollower(SyncOptions& options, ConnectorProgress& progress)
    : options_(options),
      progress_(progress),
      schema_(options.GetObjectName()),
      connection_(options.database),
      table_(DescribeResolvedTable(connection_, options, progress.owner.has_value())),
      validator_(connection_, options, table_) {
  validator_.ValidateServer();
  if (!progress.owner) {
    validator_.ValidateTakeover();
    progress.owner = TakeOwnership(connection_, schema_);
  }
  RenewOwnership(connection_, schema_, *progress.owner);
}

void TableFollower::Run() {
  state_ = ReadState(connection_, schema_);
  writer_.emplace(options_, connection_, state_.schema_id);
  if (progress_.mirror_target.GetTarget() != GetMirrorTarget()) {
    progress_.mirror_target.SetTarget(std::nullopt);
  }
  validator_.ValidateOffset(state_, writer_->offset(), writer_->GetClusterId());
  validator_.ValidateHistory(state_, writer_->offset(), progress_.has_followed);
  validator_.ValidateLinkIdRange(state_, ServiceClient(options_.client).ListSources());
  progress_.has_followed = true;
  connection_.Execute(
      "SELECT pg_terminate_backend(active_pid, 10000) FROM pg_replication_slots "
      "WHERE slot_name = $1",
      {schema_});
  outbox_.emplace(connection_, options_, state_, *writer_);
  const auto& key_types = table_.format.key_types;
  if (IsMapped(key_types[kLinkKey])) {
    if (state_.copy_number == 0 && !HasMappedLinkKeys(connection_, schema_) &&
        HasLinksOfFormat1(
            OpenFencedSession(connection_, schema_, SyncLock::kCopyReader, *progress_.owner),
            options_, table_)) {
      connection_.Execute(fmt::format("UPDATE {}.state SET format_version = 1", schema_));
      state_.format_version = 1;
    }
    link_mapping_.emplace(connection_, options_, state_, KeyMapping::Subject::kLinks);
  }
  if (IsMapped(key_types[kSiteAKey])) {
    site_mapping_.emplace(connection_, options_, state_, KeyMapping::Subject::kSites);
  }

  CompareHistories();
  const std::optional<std::string> copy_reason = TryResume();
  if (copy_reason && state_.copy_number > 0) LogRecovery(*copy_reason, "copying the table again");
  if (copy_reason) PrepareCopy();
  registry_.emplace(connection_, schema_, table_, state_.copy_number, *outbox_);
  try {
    if (copy_reason) CopyTable();
    FollowChanges();
  } catch (const TransientError&) {
    throw;
  } catch (const std::runtime_error&) {
    // The earlier transactions are valid, and a schema change may explain the error.
    AwaitStoredBatch();
    writer_->AwaitWrite();
    connection_.Execute("ROLLBACK");
    CheckFingerprint();
    if (ReadState(connection_, schema_).fingerprint.empty()) {
      // The slot of an incomplete copy would only retain the log.
      DropSlot(connection_, schema_);
      // The fingerprint omits the names by which a copy reads the relations.
      CheckDescription();
    }
    throw;
  }
}

// A recovery may keep links that are newer than the offsets, or lose the offsets. A restore brings
// back an earlier offset, or the links and offsets of such a recovery.
bool TableFollower::IsOffsetUnreliable(const std::optional<SyncOffset>& offset) {
  if (offset && offset->cluster_id != 0) {
    return !writer_->IsInGeneration(offset->cluster_id, offset->generation_id);
  }
  if (state_.copy_number == 0) return false;
  if (writer_->IsInGeneration(state_.cluster_id, state_.generation_id)) {
    // The source has been deleted, unless the first request of a copy is pending.
    return !offset && (!state_.base_offset.empty() || !IsOnFollowedTimeline());
  }
  if (offset && state_.cluster_id != 0) return true;
  return ServiceClient(options_.client).IsRestoredOrRecovered();
}

// The offset's chunk number shows lost transactions only if the links match the offset, and if no
// other cluster has reused that number. Otherwise each new incarnation may have lost some.
void TableFollower::CompareHistories() {
  const std::optional<SyncOffset> stored_offset = SyncOffset::Parse(writer_->offset());
  const SyncOffset offset = stored_offset.value_or(SyncOffset{.link_ids = {}});
  const bool is_offset_unreliable = IsOffsetUnreliable(stored_offset);
  bool may_have_lost_links = HasLostTransactions(state_, writer_->offset());
  if (stored_offset && offset.cluster_id == 0 && state_.cluster_id == 0) {
    // The offset of release 0.2.0 may be newer than the restore or recovery.
    may_have_lost_links |=
        is_offset_unreliable && (options_.forces_copy || !IsOnFollowedTimeline());
  } else if (is_offset_unreliable ||
             (stored_offset && state_.cluster_id != 0 &&
              !writer_->IsInGeneration(state_.cluster_id, state_.generation_id))) {
    may_have_lost_links |= offset.incarnation_id != writer_->GetIncarnationId();
  }

  if (may_have_lost_links) {
    lost_link_ids_ = offset.link_ids;
    if (is_offset_unreliable)
      lost_link_ids_->AddRange(link_mapping_ ? link_mapping_->id_range() : kAllIds);
  } else if (is_offset_unreliable || offset.link_ids == kAllIds) {
    writer_->SetLinkIdRange(ReadRegisteredIdRange(connection_, schema_));
  }
}

std::optional<std::string> TableFollower::TryResume() {
  if (HasLostTransactions(state_, writer_->offset()))
    return "the database has lost transactions that the service has stored";
  if (lost_link_ids_)
    return "the cluster has been restored, recovered or replaced, and the database may have lost "
           "transactions that it has stored";
  if (options_.forces_copy) return "--recopy is set";
  if (progress_.copy_reason) return progress_.copy_reason;
  if (state_.fingerprint.empty()) return "the last copy was interrupted";
  if (!IsOnFollowedTimeline()) {
    return fmt::format("the database has failed over to timeline {}",
                       connection_.server().timeline);
  }
  // The end of a session also ends its commit's wait for the standbys.
  outbox_->AwaitSynchronousStandbys();
  if (!outbox_->Resume()) {
    return "the service has lost writes or lacks a part of the last copy, and is behind the "
           "replication slot";
  }
  writer_->AwaitWrite();
  if (state_.fingerprint != ReadSchemaFingerprint(connection_, options_)) {
    return "the table's columns, its partitions or its publication have changed";
  }
  CheckDescription();
  if (auto problem = FindSlotProblem(SyncOffset::Parse(writer_->offset())->lsn)) return problem;
  connection_.Execute(fmt::format("UPDATE {}.state SET {}", schema_, FormatHistoryAssignments()));
  return std::nullopt;
}

std::string TableFollower::FormatHistoryAssignments() const {
  return fmt::format("timeline = {}, cluster_id = {}, generation_id = {}",
                     connection_.server().timeline, static_cast<int64_t>(writer_->GetClusterId()),
                     static_cast<int64_t>(writer_->GetGenerationId()));
}

// A slot with the connector's name may be older than the failover, or may have been created since.
// Its LSN cannot show that, because the offset's LSN may lie beyond the end of the old timeline.
bool TableFollower::IsOnFollowedTimeline() {
  if (state_.timeline != 0) return state_.timeline == connection_.server().timeline;
  // The state of release 0.2.0 has no timeline.
  const std::optional<Lsn> start_lsn = ReadTimelineStart(connection_);
  return start_lsn && *start_lsn < state_.end_lsn;
}

// START_REPLICATION silently skips to the slot's confirmed LSN.
std::optional<std::string> TableFollower::FindSlotProblem(Lsn lsn) {
  const SqlRows slots = connection_.Execute(
      "SELECT confirmed_flush_lsn, pg_current_wal_lsn() FROM pg_replication_slots "
      "WHERE slot_name = $1 AND wal_status <> 'lost' AND confirmed_flush_lsn IS NOT NULL",
      {schema_});
  if (slots.GetRowCount() == 0) return "the replication slot is missing or invalidated";
  if (lsn < ParseLsn(slots.GetText(0, 0))) {
    return fmt::format("the service is at LSN {}, behind the replication slot at {}",
                       FormatLsn(lsn), slots.GetText(0, 0));
  }
  if (lsn > ParseLsn(slots.GetText(0, 1))) return "the database has been restored";
  return std::nullopt;
}

void TableFollower::CountSlotInvalidation() {
  const SqlRows slots = connection_.Execute(
      "SELECT current_setting('max_slot_wal_keep_size') FROM pg_replication_slots "
      "WHERE slot_name = $1 AND wal_status = 'lost'",
      {schema_});
  if (slots.GetRowCount() == 0) return;
  if (++progress_.slot_invalidation_count < kMaxSlotInvalidationCount) return;
  throw InputError(fmt::format(
      "PostgreSQL has invalidated the replication slot {} times before the connector caught up; "
      "raise max_slot_wal_keep_size, which is {}, above the write-ahead log that the server writes "
      "during one copy of the table",
      kMaxSlotInvalidationCount, slots.GetText(0, 0)));
}

// A column list would omit large columns, but makes the user's UPDATE statements fail once the
// replica identity is FULL. Publishing through the root would omit the TRUNCATE of a partition.
// The publication lists the partitions, so that PostgreSQL refuses to make one unlogged, and omits
// the rows of one that is created and dropped between two checks of the fingerprint.
void TableFollower::PrepareCopy() {
  CountSlotInvalidation();
  if (state_.IsReadableByPreviousRelease()) CreateRollbackTrigger(connection_, schema_);
  std::string sql = fmt::format(
      "BEGIN; UPDATE {0}.state SET fingerprint = ''; DROP PUBLICATION IF EXISTS {0}; "
      "CREATE PUBLICATION {0}",
      schema_);
  if (connection_.GetServerVersion() >= kGeneratedColumnsServerVersion) {
    sql += " WITH (publish_generated_columns = stored)";
  }
  for (const std::string& name : std::views::values(table_.relation_names)) {
    sql += fmt::format("; ALTER PUBLICATION {} ADD TABLE ONLY {}", schema_, name);
  }
  try {
    connection_.Execute(sql);
  } catch (const std::runtime_error&) {
    connection_.Execute("ROLLBACK");
    CheckDescription();
    throw;
  }
  state_.fingerprint = ReadSchemaFingerprint(connection_, options_);
  // ADD TABLE has locked the relations, so none that has lost its replica identity is published.
  CheckDescription();
  connection_.Execute("COMMIT");
  DropSlot(connection_, schema_);
  progress_.copy_reason.reset();
}

// New keys cause nearly all log of a copy. A slot would retain that log, and then decode it.
void TableFollower::RecordRowsWithoutSlot() {
  LogProgress("recording the keys of {}", table_.name);
  Connection reader =
      OpenFencedSession(connection_, schema_, SyncLock::kCopyReader, *progress_.owner);
  reader.Execute("BEGIN READ ONLY");
  ReadAllRows(reader, table_, [&](ChangeBatch batch) {
    SubmitBatch(std::move(batch),
                [this](const ChangeBatch& rows) { registry_->RecordRows(rows.changes); });
  });
  AwaitStoredBatch();
  reader.Execute("COMMIT");
  // Otherwise autovacuum or the next read would write log for each new page.
  connection_.Execute(fmt::format("VACUUM {0}.links, {0}.link_keys, {0}.site_keys", schema_));
}

void TableFollower::CopyTable() {
  if (state_.configuration != FormatConfiguration(table_)) RecordRowsWithoutSlot();
  outbox_->BeginCopy();
  registry_->BeginCopy();
  LogProgress("creating the replication slot {}, which waits for open transactions", schema_);
  const std::string storage_fingerprint = ReadStorageFingerprint(connection_, table_);
  Connection reader =
      OpenFencedSession(connection_, schema_, SyncLock::kCopyReader, *progress_.owner);
  const Lsn lsn = CreateSlot(schema_, *progress_.owner, reader);
  // The sources of other databases may have found this one only now, by its slot.
  if (site_mapping_) site_mapping_->ClearCache();
  LogProgress("copying {} at LSN {}", table_.name, FormatLsn(lsn));
  uint64_t row_count = 0;
  ReadAllRows(reader, table_, [&](ChangeBatch batch) {
    row_count += batch.changes.size();
    SubmitBatch(std::move(batch),
                [this](const ChangeBatch& rows) { registry_->CopyRows(rows.changes); });
  });
  AwaitStoredBatch();
  if (ReadStorageFingerprint(connection_, table_) != storage_fingerprint) {
    throw TransientError("the table was truncated or rewritten after the snapshot of its copy");
  }
  reader.Execute("COMMIT");
  reader.Close();
  if (const auto problem = FindSlotProblem(lsn)) throw TransientError(*problem);
  if (lost_link_ids_) {
    registry_->RemoveUnsentRows();
    RecordLostLinks(connection_, options_, *lost_link_ids_);
    writer_->SetLinkIdRange(ReadRegisteredIdRange(connection_, schema_));
  }
  outbox_->Begin();
  registry_->FinishCopy();
  CheckFingerprint();
  // The fingerprint's suffix makes release 0.2.0 copy again, since it would ignore the rows of the
  // registry that have an earlier copy_number.
  connection_.Execute(
      fmt::format(
          "UPDATE {}.state SET database_id = $1, configuration = $2, fingerprint = $3 || ' 2', "
          "copy_number = copy_number + 1, {}",
          schema_, FormatHistoryAssignments()),
      {ReadDatabaseId(connection_), FormatConfiguration(table_), state_.fingerprint});
  outbox_->Commit(lsn);
  options_.forces_copy = false;
  outbox_->SendLastTransaction();
  writer_->AwaitWrite();
  LogProgress("copied {} rows", row_count);
}

void TableFollower::FollowChanges() {
  const Lsn lsn = SyncOffset::Parse(writer_->offset())->lsn;
  // The table had no changes between the outbox's last transaction and `lsn`. A database that has
  // been restored to a point in that range may have new ones there.
  const SqlRows start = connection_.Execute(
      fmt::format("SELECT greatest(end_lsn, confirmed_flush_lsn), pg_current_wal_flush_lsn() "
                  "FROM {}.state LEFT JOIN pg_replication_slots ON slot_name = $1",
                  schema_),
      {schema_});
  writer_->durable_lsn() = ParseLsn(start.GetText(0, 0));
  const Lsn backlog_end_lsn = ParseLsn(start.GetText(0, 1));
  ReplicationStream stream(connection_, options_, table_, writer_->durable_lsn());
  // No other session can advance the slot from now on.
  if (const auto problem = FindSlotProblem(lsn)) throw TransientError(*problem);
  progress_.mirror_target.SetTarget(GetMirrorTarget());
  LogProgress("following {} from LSN {}", table_.name, FormatLsn(lsn));
  for (;;) {
    SubmitBatch(stream.ReadBatch(kIdleInterval),
                std::bind_front(&TableFollower::StoreChanges, this));
    if (writer_->durable_lsn().load() >= backlog_end_lsn) progress_.slot_invalidation_count = 0;
  }
}

void TableFollower::SubmitBatch(ChangeBatch batch,
                                const std::function<void(const ChangeBatch&)>& store) {
  std::future<void> mapped_sites;
  if (site_mapping_) {
    mapped_sites = std::async(std::launch::async, [&] { site_mapping_->AssignIds(batch); });
  }
  if (link_mapping_) link_mapping_->AssignIds(batch);
  if (site_mapping_) mapped_sites.get();
  AwaitStoredBatch();
  if (batch.changes.empty()) return store(batch);
  stored_batch_ = std::async(std::launch::async, store, std::move(batch));
}

void TableFollower::StoreChanges(const ChangeBatch& batch) {
  if (!batch.changes.empty()) outbox_->Begin();
  registry_->ApplyChanges(batch.changes);
  if (!batch.end_lsn) return;
  registry_->EndTransaction();
  CheckFingerprint();
  if (outbox_->is_open()) {
    outbox_->Commit(*batch.end_lsn);
    return outbox_->SendLastTransaction();
  }
  outbox_->AwaitSynchronousStandbys();
  writer_->StartWrite({}, SyncOffset::Parse(writer_->offset())->chunk_number, *batch.end_lsn, true);
}

void TableFollower::AwaitStoredBatch() {
  if (stored_batch_.valid()) stored_batch_.get();
}

void TableFollower::CheckDescription() {
  if (DescribeFollowedTable(connection_, options_, /*is_running=*/true) == table_) return;
  throw TransientError(fmt::format("{} was altered while the connector started", table_.name));
}

void TableFollower::CheckFingerprint() {
  if (ReadSchemaFingerprint(connection_, options_) == state_.fingerprint) return;
  throw TransientError(fmt::format("the definition of {} has changed", table_.name));
}

MirrorTarget TableFollower::GetMirrorTarget() const {
  return {connection_.server(), writer_->GetClusterId(), table_.format};
}

}  // namespace spantree::postgres
