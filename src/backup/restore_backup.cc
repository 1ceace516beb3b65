#include <boost/json/serialize.hpp>

#include "backup/backup.h"
#include "backup/backup_client.h"
#include "client/bulk_writer.h"
#include "client/retention.h"
#include "client/session_renewer.h"
#include "log/job_table.h"
#include "log/version_gap.h"

namespace spantree {
namespace {

// The backup may hold data that earlier protocol versions cannot represent. The call throws if this
// program lacks the cluster's version, which must be known before the restore blocks the cluster.
void CheckTargetProtocol(BackupClient& client, uint32_t backup_version) {
  wire::BackupRequest request;
  request.mutable_layout();
  request.set_accepts_sources(true);
  client.Call(request);
  if (backup_version <= client.protocol_version()) return;
  throw std::runtime_error(
      fmt::format("the backup has protocol version {}, but the cluster has {}; upgrade its nodes "
                  "and run `spantree cluster finalize-upgrade`",
                  backup_version, client.protocol_version()));
}

// The backup's cluster may still assign versions, so the result is at least its offset.
uint64_t ComputeClockOffset(const BackupManifest& manifest, Version base_version,
                            int64_t unix_time_ms) {
  const uint64_t offset = manifest.lost_versions.clock_offset();
  const Version clock_version = GetClockVersion(unix_time_ms, offset);
  return offset + (std::max(base_version, clock_version) - clock_version);
}

wire::Restore StartRestore(BackupClient& client, const BackupReader& backup, Version base_version,
                           uint64_t clock_offset) {
  const SessionId session(
      std::stoull(client.FetchObject("POST", "/v1/sessions").at("session").as_string().c_str()));
  client.client().UseOnlySession(session);
  wire::BackupRequest request;
  wire::Restore& restore = *request.mutable_restore();
  // A restore resumes at an index into its updates, so it needs the same selection of them.
  const uint64_t checksum = backup.manifest().files_checksum ^ backup.manifest().GetVersion().value;
  restore.set_backup_checksum(backup.omits_updates() ? ~checksum : checksum);
  restore.set_base_version(base_version.value);
  restore.set_update_count(backup.update_count());
  restore.set_session(session.value);
  *restore.mutable_lost_versions() = backup.manifest().lost_versions;
  AddLostVersions(*restore.mutable_lost_versions(), backup.manifest().GetVersion(), base_version);
  restore.mutable_lost_versions()->set_origin_cluster_id(backup.manifest().cluster_id);
  restore.mutable_lost_versions()->set_clock_offset(clock_offset);
  for (const SourceState& source : backup.manifest().sources) {
    *restore.add_sources() = EncodeSource(source);
  }
  return client.Call(request).restore();
}

// Also resumes a restore that release 0.2.0 has begun, which omits no update.
wire::Restore StartOrResumeRestore(BackupClient& client, BackupReader& backup, Version base_version,
                                   uint64_t clock_offset) try {
  return StartRestore(client, backup, base_version, clock_offset);
} catch (const CallError& error) {
  if (error.code() != wire::INVALID_ARGUMENT || !backup.omits_updates()) throw;
  backup.IncludeReplacedUpdates();
  return StartRestore(client, backup, base_version, clock_offset);
}

// `retention` is that of the updates that were acknowledged before `cause`.
std::runtime_error MakeIncompleteRestoreError(std::string_view cause, Retention retention) {
  constexpr std::string_view kResumeText = "repeat the command to resume the restore";
  if (retention == Retention::kRetained)
    return std::runtime_error(fmt::format("{}; {}", cause, kResumeText));
  if (retention == Retention::kLost) {
    return std::runtime_error(
        fmt::format("{}; the restored updates may have been lost by a recovery or a new cluster, "
                    "so restore into an empty cluster",
                    cause));
  }
  return std::runtime_error(
      fmt::format("{}; it is unknown whether the cluster still has the acknowledged updates; {}",
                  cause, kResumeText));
}

Retention CheckRetention(BackupClient& client, Version version) {
  return CheckRetention(client.options(), version, client.client().GetFirstClusterId());
}

boost::json::object FetchRestoredTree(BackupClient& client, Version version) try {
  return client.FetchObject("GET", FormatLocalTotalTarget(version));
} catch (const CallError& error) {
  const bool is_lost = error.code() == wire::HISTORY_TRUNCATED;
  throw MakeIncompleteRestoreError(error.what(),
                                   is_lost ? Retention::kLost : CheckRetention(client, version));
}

// Writes the updates with the indexes [begin, end) that are at least `stored_count`.
void WriteUpdates(BackupClient& client, BackupReader& backup, uint64_t begin, uint64_t end,
                  uint64_t stored_count, const ProgressCallback& on_progress) {
  const uint64_t first_index = std::max(begin, stored_count);
  if (first_index >= end) return;
  uint64_t remaining_count = end - first_index;
  BulkWriteOptions options{
      .rows_per_request = kRowsPerBulkRequest,
      .on_progress = [&](uint64_t count) { on_progress(first_index + count); }};
  // Ordinary epochs need more memory than a bulk import has needed in the backup's cluster. A run
  // rebuilds the forest, so a small one must exceed the preceding updates. `stored_count` has no
  // effect on the choice, so that a resumed restore also uses a run.
  const auto min_bulk_count = std::clamp<uint64_t>(begin, kUpdatesPerBatch, kMinBulkRowCount);
  if (end - begin >= min_bulk_count) options.bulk_start_row = 0;
  const RowSource source{[&](size_t max_count) {
                           const size_t count = std::min(max_count, remaining_count);
                           remaining_count -= count;
                           return backup.ReadUpdates(count);
                         },
                         [&] { return remaining_count == 0; }};
  const BulkWriteReport report =
      WriteAllRows(client.io_context(), client.client(), source, options);
  if (report.error) {
    throw MakeIncompleteRestoreError(
        *report.error,
        report.versions ? CheckRetention(client, report.versions->last) : Retention::kRetained);
  }
}

}  // namespace

Version ChooseBaseVersion(const BackupManifest& manifest, int64_t unix_time_ms) {
  if (unix_time_ms <= std::max(manifest.unix_time_ms, kOriginUnixTimeMs)) {
    throw std::runtime_error(
        fmt::format("the clock shows unix_time_ms={}, which is before the backup or before 2026; "
                    "correct it, or pass --base-version",
                    unix_time_ms));
  }
  return std::max(
      GetClockVersion(unix_time_ms, manifest.lost_versions.clock_offset()),
      manifest.GetVersion() + kVersionsPerMillisecond * (unix_time_ms - manifest.unix_time_ms));
}

boost::json::object RestoreBackup(const ClientOptions& options, BackupReader& backup,
                                  std::optional<Version> requested_base_version,
                                  const ProgressCallback& on_progress) {
  const int64_t unix_time_ms = GetUnixTimeMs();
  const Version base_version = requested_base_version
                                   ? *requested_base_version
                                   : ChooseBaseVersion(backup.manifest(), unix_time_ms);
  if (base_version <= backup.manifest().GetVersion()) {
    throw std::runtime_error(fmt::format("base_version={} is not above the backup's version {}",
                                         base_version, backup.manifest().GetVersion()));
  }
  BackupClient client(options);
  CheckTargetProtocol(client, backup.manifest().protocol_version);
  const wire::Restore restore =
      StartOrResumeRestore(client, backup, base_version,
                           ComputeClockOffset(backup.manifest(), base_version, unix_time_ms));
  const SessionRenewer renewer(options, SessionId(restore.session()));
  if (requested_base_version && Version(restore.base_version()) < base_version) {
    throw std::runtime_error(
        fmt::format("this cluster's restore began with base_version={}, which is below "
                    "--base-version {}; resume it without that flag, or restore into a new cluster",
                    restore.base_version(), base_version));
  }
  wire::BackupRequest request;
  request.mutable_catalog()->set_add_site_names(backup.site_names());
  client.Call(request);

  const uint64_t stored_count = restore.stored_update_count();
  for (uint64_t index = 0; index < stored_count;) {
    index += backup.ReadUpdates(std::min(stored_count - index, kRowsPerBulkRequest)).size();
  }
  WriteUpdates(client, backup, 0, backup.link_count(), stored_count, on_progress);
  WriteUpdates(client, backup, backup.link_count(), backup.update_count(), stored_count,
               on_progress);

  boost::json::object expected = backup.manifest().tree;
  const uint64_t version = restore.base_version() + restore.update_count();
  expected["version"] = version;
  boost::json::object tree = FetchRestoredTree(client, Version(version));
  // Other clients' writes are accepted from `version` on.
  if (tree.at("version") == version && tree != expected) {
    throw std::runtime_error(
        fmt::format("the restored tree is {}, expected {}", serialize(tree), serialize(expected)));
  }
  return tree;
}

}  // namespace spantree
