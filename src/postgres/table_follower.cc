#include "postgres/table_follower.h"

#include <fmt/ranges.h>

#include <ranges>

#include "format/fields.h"
#include "graph/check.h"
#include "postgres/replication_stream.h"
#include "postgres/sync_log.h"

namespace spantree::postgres {
namespace {

// An idle connector checks the schema and stores its offset at this interval. That advances the
// slot, renews the session, and reveals a service that has lost writes.
constexpr Duration kIdleInterval = std::chrono::seconds(1);

// From this version on, UPDATE and DELETE fail on a table whose replica identity has a generated
// column that a publication omits. Earlier versions cannot publish such columns.
constexpr int kGeneratedColumnsServerVersion = 18'00'00;

// Returns the LSN at which the slot starts. `reader` gets a transaction with the snapshot there.
Lsn CreateSlot(const SyncOptions& options, Connection& reader) {
  Connection replication(options.database, Connection::Mode::kReplication);
  const SqlRows slot = replication.Execute(fmt::format(
      "CREATE_REPLICATION_SLOT {} LOGICAL pgoutput (SNAPSHOT 'export')", options.GetObjectName()));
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

}  // namespace

TableFollower::TableFollower(SyncOptions& options, std::string& owner)
    : options_(options),
      schema_(options.GetObjectName()),
      connection_(options.database),
      table_(DescribeFollowedTable(connection_, options, !owner.empty())),
      writer_(options) {
  ValidateServer();
  if (owner.empty()) {
    // A process with wrong flags or privileges must not stop a running connector.
    const Connection replication_check(options.database, Connection::Mode::kReplication);
    state_ = FindState(connection_, schema_).value_or(SyncState());
    ValidateSource(state_, writer_.ReadStoredOffset());
    owner = TakeOwnership(connection_, schema_);
  }
  AcquireLock(connection_, schema_, SyncLock::kLinks, owner);
}

void TableFollower::Run() {
  writer_.OpenSource();
  state_ = ReadState(connection_, schema_);
  ValidateSource(state_, writer_.offset());
  connection_.Execute(
      "SELECT pg_terminate_backend(active_pid, 10000) FROM pg_replication_slots "
      "WHERE slot_name = $1",
      {schema_});
  outbox_.emplace(connection_, options_, state_, writer_);
  const auto& key_types = table_.format.key_types;
  if (IsMapped(key_types[kLinkKey])) link_mapping_.emplace(options_, KeyMapping::Subject::kLinks);
  if (IsMapped(key_types[kSiteAKey])) site_mapping_.emplace(options_, KeyMapping::Subject::kSites);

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
    writer_.AwaitWrite();
    connection_.Execute("ROLLBACK");
    CheckFingerprint();
    // The slot of an incomplete copy would only retain the log.
    if (ReadState(connection_, schema_).fingerprint.empty()) DropSlot(connection_, schema_);
    throw;
  }
}

void TableFollower::ValidateServer() {
  const SqlRows rows = connection_.Execute(R"(
      SELECT current_setting('wal_level'), EXISTS (
        SELECT FROM pg_replication_slots
        WHERE slot_name = $1 AND database IS DISTINCT FROM current_database()),
        pg_is_in_recovery())",
                                           {schema_});
  if (rows.GetText(0, 0) != "logical") {
    throw InputError(fmt::format(
        "wal_level is {}; run ALTER SYSTEM SET wal_level = logical, and restart PostgreSQL",
        rows.GetText(0, 0)));
  }
  if (rows.GetBool(0, 1)) {
    throw InputError(fmt::format(
        "the replication slot {} belongs to another database; pass another --source", schema_));
  }
  if (rows.GetBool(0, 2)) throw TransientError("PostgreSQL is a standby, and not the primary");
}

void TableFollower::ValidateSource(const SyncState& state, const std::string& offset_text) {
  const auto reject = [&](std::string_view problem) {
    throw InputError(fmt::format("--source {} {}", options_.source, problem));
  };
  const std::optional<SyncOffset> offset = SyncOffset::Parse(offset_text);
  if (!offset_text.empty() && (!offset || offset->schema_id != state.schema_id)) {
    reject(fmt::format(
        "has stored links from another database or feed, or the schema {} was dropped; "
        "synchronize into an empty cluster, or pass another --source to keep those links",
        schema_));
  }
  if (options_.forces_copy) return;
  if (state.copy_number > 0 && state.database_id != ReadDatabaseId(connection_)) {
    reject(
        "has followed another database, of which this one is a copy; if this one replaces it, run "
        "this command once with --recopy");
  }
  if (!offset && !state.base_offset.empty()) {
    reject(
        "has no offset in this cluster, so the service is behind the replication slot; if "
        "--endpoints is right, run this command once with --recopy");
  }
  if (state.copy_number > 0 && state.configuration != FormatConfiguration()) {
    reject(fmt::format("follows {}; pass another --source, or --recopy to replace those links",
                       state.configuration));
  }
}

std::optional<std::string> TableFollower::TryResume() {
  const std::optional<SyncOffset> offset = SyncOffset::Parse(writer_.offset());
  if (offset && offset->chunk_number > state_.last_chunk_number) {
    std::string problem = fmt::format(
        "the database has lost transactions before LSN {} that the service has stored, and a copy "
        "cannot remove the links that they have inserted",
        FormatLsn(offset->lsn));
    if (options_.forces_copy) return problem;
    throw InputError(problem +
                     "; synchronize into an empty cluster, or pass --recopy to keep them");
  }
  if (options_.forces_copy) return "--recopy is set";
  if (state_.fingerprint.empty()) return "the last copy was interrupted";
  if (!outbox_->Resume()) return "the service has lost writes, and is behind the replication slot";
  writer_.AwaitWrite();
  if (state_.fingerprint != ReadSchemaFingerprint(connection_, options_)) {
    return "the table's columns, its partitions or its publication have changed";
  }
  return FindSlotProblem(SyncOffset::Parse(writer_.offset())->lsn);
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

// A column list would omit large columns, but makes the user's UPDATE statements fail once the
// replica identity is FULL. Publishing through the root would omit the TRUNCATE of a partition.
// The publication lists the partitions, so that PostgreSQL refuses to make one unlogged, and omits
// the rows of one that is created and dropped between two checks of the fingerprint.
void TableFollower::PrepareCopy() {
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
  ++state_.copy_number;
}

void TableFollower::CopyTable() {
  LogProgress("creating the replication slot {}, which waits for open transactions", schema_);
  const std::string storage_fingerprint = ReadStorageFingerprint(connection_, table_);
  Connection reader(options_.database);
  const Lsn lsn = CreateSlot(options_, reader);
  LogProgress("copying {} at LSN {}", table_.name, FormatLsn(lsn));
  uint64_t row_count = 0;
  outbox_->Begin();
  ReadAllRows(reader, table_, [&](ChangeBatch batch) {
    row_count += batch.changes.size();
    SubmitBatch(std::move(batch));
  });
  AwaitStoredBatch();
  if (ReadStorageFingerprint(connection_, table_) != storage_fingerprint) {
    throw TransientError("the table was truncated or rewritten after the snapshot of its copy");
  }
  reader.Execute("COMMIT");
  registry_->FinishCopy();
  CheckFingerprint();
  connection_.Execute(fmt::format("UPDATE {}.state SET database_id = $1, configuration = $2, "
                                  "fingerprint = $3, copy_number = {}",
                                  schema_, state_.copy_number),
                      {ReadDatabaseId(connection_), FormatConfiguration(), state_.fingerprint});
  outbox_->Commit(lsn);
  writer_.AwaitWrite();
  options_.forces_copy = false;
  LogProgress("copied {} rows", row_count);
}

void TableFollower::FollowChanges() {
  const Lsn lsn = SyncOffset::Parse(writer_.offset())->lsn;
  // The table had no changes between the outbox's last transaction and `lsn`. A database that has
  // been restored to a point in that range may have new ones there.
  const SqlRows start =
      connection_.Execute(fmt::format("SELECT greatest(end_lsn, confirmed_flush_lsn) FROM {}.state "
                                      "LEFT JOIN pg_replication_slots ON slot_name = $1",
                                      schema_),
                          {schema_});
  writer_.durable_lsn() = ParseLsn(start.GetText(0, 0));
  ReplicationStream stream(options_, table_, writer_.durable_lsn());
  // No other session can advance the slot from now on.
  if (const auto problem = FindSlotProblem(lsn)) throw TransientError(*problem);
  LogProgress("following {} from LSN {}", table_.name, FormatLsn(lsn));
  for (;;) SubmitBatch(stream.ReadBatch(kIdleInterval));
}

void TableFollower::SubmitBatch(ChangeBatch batch) {
  std::future<void> mapped_sites;
  if (site_mapping_) {
    mapped_sites = std::async(std::launch::async, [&] { site_mapping_->AssignIds(batch); });
  }
  if (link_mapping_) link_mapping_->AssignIds(batch);
  if (site_mapping_) mapped_sites.get();
  AwaitStoredBatch();
  if (batch.changes.empty()) return StoreBatch(batch);
  stored_batch_ =
      std::async(std::launch::async, &TableFollower::StoreBatch, this, std::move(batch));
}

void TableFollower::StoreBatch(const ChangeBatch& batch) {
  if (!batch.changes.empty()) outbox_->Begin();
  registry_->ApplyChanges(batch.changes);
  if (!batch.end_lsn) return;
  registry_->RejectDuplicateKeys();
  CheckFingerprint();
  if (outbox_->is_open()) return outbox_->Commit(*batch.end_lsn);
  SyncOffset offset = *SyncOffset::Parse(writer_.offset());
  offset.lsn = *batch.end_lsn;
  writer_.StartWrite({}, offset, true);
}

void TableFollower::AwaitStoredBatch() {
  if (stored_batch_.valid()) stored_batch_.get();
}

void TableFollower::CheckDescription() {
  if (DescribeFollowedTable(connection_, options_, /*is_running=*/true) == table_) return;
  throw TransientError(fmt::format("{} was altered before its copy", table_.name));
}

void TableFollower::CheckFingerprint() {
  if (ReadSchemaFingerprint(connection_, options_) == state_.fingerprint) return;
  throw TransientError(fmt::format("the definition of {} has changed", table_.name));
}

std::string TableFollower::FormatConfiguration() const {
  return fmt::format("{} ({})", table_.name,
                     fmt::join(options_.columns | std::views::transform(QuoteIdentifier), ", "));
}

}  // namespace spantree::postgres
