// Decides whether the connector may write this database's table to this cluster.
#pragma once

#include "postgres/service_client.h"
#include "postgres/source_table.h"
#include "postgres/sync_state.h"

namespace spantree::postgres {

// SyncState::configuration.
std::string FormatConfiguration(const SourceTable& table);

// Whether the service has stored transactions that the database lacks, as after a failover to an
// asynchronous standby. `state` must have been read after `offset_text`.
bool HasLostTransactions(const SyncState& state, const std::string& offset_text);

// All methods throw InputError with the remedy.
class SourceValidator {
 public:
  SourceValidator(Connection& connection, const SyncOptions& options, const SourceTable& table)
      : connection_(connection), options_(options), table_(table) {}

  void ValidateServer();
  // Changes nothing, since a process with wrong flags or privileges must not stop a running one.
  void ValidateTakeover();
  void ValidateOffset(const SyncState& state, const std::string& offset_text, uint64_t cluster_id);
  // A process that `has_followed` the table and has reconnected to a later timeline has seen a
  // failover. A new one cannot tell that from an outdated clone.
  void ValidateHistory(const SyncState& state, const std::string& offset_text, bool has_followed);
  void ValidateLinkIdRange(const SyncState& state, std::span<const SourceState> sources);

 private:
  void RejectConnectorOfOtherCluster(const SyncState& state, uint64_t cluster_id);
  void RejectConnectorOfOtherServer(ServiceClient& service, std::string offset_text);
  void RejectServerAtOtherAddress(const SyncOffset& offset);
  [[noreturn]] void RejectSource(std::string_view problem) const;

  Connection& connection_;
  const SyncOptions& options_;
  const SourceTable& table_;
};

}  // namespace spantree::postgres
