#include "postgres/source_validation.h"

#include <fmt/ranges.h>

#include <ranges>
#include <thread>

#include "graph/check.h"
#include "postgres/key_mapping.h"

namespace spantree::postgres {
namespace {

// A connector that follows its table changes the offset at least once per kIdleInterval.
constexpr int kOffsetObservationCount = 16;
constexpr Duration kOffsetObservationInterval = kIdleInterval / 4;

}  // namespace

std::string FormatConfiguration(const SourceTable& table) {
  return fmt::format(
      "{} ({})", table.name,
      fmt::join(table.format.columns | std::views::transform(QuoteIdentifier), ", "));
}

bool HasLostTransactions(const SyncState& state, const std::string& offset_text) {
  const std::optional<SyncOffset> offset = SyncOffset::Parse(offset_text);
  if (!offset || offset_text == state.base_offset) return false;
  const bool has_later_timeline = state.timeline != 0 && offset->server.timeline > state.timeline &&
                                  state.database_id.starts_with(fmt::format(
                                      "{}/", static_cast<int64_t>(offset->server.system_id)));
  return has_later_timeline || offset->chunk_number > state.last_chunk_number;
}

void SourceValidator::ValidateServer() {
  const std::string slot_name = options_.GetObjectName();
  const SqlRows rows = connection_.Execute(R"(
      SELECT current_setting('wal_level'), EXISTS (
        SELECT FROM pg_replication_slots
        WHERE slot_name = $1 AND database IS DISTINCT FROM current_database()))",
                                           {slot_name});
  if (rows.GetText(0, 0) != "logical") {
    throw InputError(fmt::format(
        "wal_level is {}; run ALTER SYSTEM SET wal_level = logical, and restart PostgreSQL",
        rows.GetText(0, 0)));
  }
  if (rows.GetBool(0, 1)) {
    throw InputError(fmt::format(
        "the replication slot {} belongs to another database; pass another --source", slot_name));
  }
  ValidateSchemaOwner(connection_, options_.GetObjectName());
}

void SourceValidator::ValidateTakeover() {
  const std::string schema = options_.GetObjectName();
  connection_.OpenSibling(Connection::Mode::kReplication);
  for (const std::string& connection_string : options_.peer_databases) {
    const Connection peer_connection(connection_string);
  }
  ValidateTablePrivileges(connection_, table_);
  ServiceClient service(options_.client);
  service.CheckWriteAccess();
  // A running connector may change the state and the offset between these reads.
  std::optional<SyncState> state = FindState(connection_, schema);
  const std::vector<SourceState> sources = service.ListSources();
  const std::string offset_text = FindOffset(sources, options_.source);
  if (!offset_text.empty()) state = FindState(connection_, schema);
  ValidateOffset(state.value_or(SyncState()), offset_text, service.GetClusterId());
  ValidateLinkIdRange(state.value_or(SyncState()), sources);
  if (!state || offset_text.empty()) return;
  RejectConnectorOfOtherCluster(*state, service.GetClusterId());
  RejectConnectorOfOtherServer(service, offset_text);
  ValidateHistory(*state, offset_text, /*has_followed=*/false);
  RejectServerAtOtherAddress(SyncOffset::Parse(offset_text).value());
}

void SourceValidator::ValidateOffset(const SyncState& state, const std::string& offset_text,
                                     uint64_t cluster_id) {
  const std::optional<SyncOffset> offset = SyncOffset::Parse(offset_text);
  if (!offset_text.empty() && (!offset || offset->schema_id != state.schema_id)) {
    RejectSource(fmt::format(
        "has stored links from another database or feed, or the schema {} was dropped; "
        "synchronize into an empty cluster, or pass another --source to keep those links",
        options_.GetObjectName()));
  }
  if (options_.forces_copy || state.copy_number == 0) return;
  if (state.database_id != ReadDatabaseId(connection_)) {
    RejectSource(
        "has followed another database, of which this one is a copy; if this one replaces it, run "
        "this command once with --recopy");
  }
  // Only the cluster of the first copy may lack an offset, until that copy's first request.
  if (!offset && (!state.base_offset.empty() || state.cluster_id != cluster_id)) {
    RejectSource(
        "has no offset in this cluster, so the service is behind the replication slot; if "
        "--endpoints is right, run this command once with --recopy");
  }
  if (state.configuration != FormatConfiguration(table_)) {
    RejectSource(
        fmt::format("follows {}; pass another --source, or --recopy to replace those links",
                    state.configuration));
  }
}

void SourceValidator::ValidateHistory(const SyncState& state, const std::string& offset_text,
                                      bool has_followed) {
  if (options_.forces_copy || !HasLostTransactions(state, offset_text)) return;
  const SyncOffset offset = SyncOffset::Parse(offset_text).value();
  if (has_followed && connection_.server().timeline > offset.server.timeline) return;
  throw InputError(fmt::format(
      "the database has lost transactions before LSN {} that the service has stored; if it is the "
      "right one, and not an outdated clone, run this command once with --recopy",
      FormatLsn(offset.lsn)));
}

void SourceValidator::ValidateLinkIdRange(const SyncState& state,
                                          std::span<const SourceState> sources) {
  if (!state.HasOwnLinkIdRange() || !IsMapped(table_.format.key_types[kLinkKey])) return;
  const IdRange range = GetMappedLinkIdRange(options_.source);
  const std::optional<SyncOffset> offset = SyncOffset::Parse(FindOffset(sources, options_.source));
  if (offset && offset->link_ids.Overlaps(range)) return;
  for (const SourceState& source : sources) {
    if (source.name == options_.source || GetMappedLinkIdRange(source.name) != range) continue;
    RejectSource(
        fmt::format("would have the same range of link ids as the source {}; pass another --source",
                    source.name));
  }
}

// A restored cluster has the offset of its original. A connector closes its stream when its own
// cluster has failed.
void SourceValidator::RejectConnectorOfOtherCluster(const SyncState& state, uint64_t cluster_id) {
  if (options_.forces_copy || state.cluster_id == 0 || state.cluster_id == cluster_id) return;
  const SqlRows slots =
      connection_.Execute("SELECT FROM pg_replication_slots WHERE slot_name = $1 AND active",
                          {options_.GetObjectName()});
  if (slots.GetRowCount() == 0) return;
  RejectSource(
      "is in use by a running connector that writes to another cluster; "
      "if --endpoints is right, stop that connector first");
}

// A physical clone has the same state as its original, whose running connector reveals it.
void SourceValidator::RejectConnectorOfOtherServer(ServiceClient& service,
                                                   std::string offset_text) {
  // The first change may be the last write of a connector that has ended.
  for (int count = 0, change_count = 0; count < kOffsetObservationCount; ++count) {
    const std::optional<SyncOffset> offset = SyncOffset::Parse(offset_text);
    if (!offset || offset->server == connection_.server()) return;
    if (HasConnectedOwner(connection_, options_.GetObjectName())) return;
    if (change_count == 2) {
      RejectSource(
          "is in use by a running connector that follows another server, of which this one is a "
          "clone or a former standby; if this server replaces that one, stop that connector first");
    }
    std::this_thread::sleep_for(kOffsetObservationInterval);
    const std::string previous_text =
        std::exchange(offset_text, FindOffset(service.ListSources(), options_.source));
    if (offset_text != previous_text) ++change_count;
  }
}

// An automatic failover keeps the configured addresses, and a new address alone keeps the server.
void SourceValidator::RejectServerAtOtherAddress(const SyncOffset& offset) {
  if (options_.forces_copy || offset.address_hash == 0 || offset.server == connection_.server() ||
      offset.address_hash == connection_.HashConfiguredAddresses()) {
    return;
  }
  RejectSource(
      "has followed a server at another host or port, of which this one may be a clone; if this "
      "server replaces that one, run this command once with --recopy");
}

void SourceValidator::RejectSource(std::string_view problem) const {
  throw InputError(fmt::format("--source {} {}", options_.source, problem));
}

}  // namespace spantree::postgres
