// Tells which committed transactions SQL sessions see.
#pragma once

#include <vector>

#include "postgres/connection.h"

namespace spantree::postgres {

// Transaction ids have 32 bits, and wrap around. A replication slot keeps those of its stream
// within 2^31 of the current one.
struct TransactionSnapshot {
  std::optional<uint32_t> end_id;  // No transaction with this id or a later one has ended.
  std::vector<uint32_t> running_ids;

  static TransactionSnapshot Read(Connection& connection);
  bool IsVisible(uint32_t committed_id) const;
};

}  // namespace spantree::postgres
