#include "postgres/transaction_snapshot.h"

#include <algorithm>

namespace spantree::postgres {

TransactionSnapshot TransactionSnapshot::Read(Connection& connection) {
  const SqlRows rows = connection.Execute(
      "SELECT pg_snapshot_xmax(snapshot)::xid, running_id::xid FROM pg_current_snapshot() snapshot "
      "LEFT JOIN pg_snapshot_xip(snapshot) running_id ON true");
  TransactionSnapshot snapshot{.end_id = rows.GetInteger(0, 0)};
  for (int row = 0; row < rows.GetRowCount(); ++row) {
    if (!rows.IsNull(row, 1)) snapshot.running_ids.push_back(rows.GetInteger(row, 1));
  }
  return snapshot;
}

bool TransactionSnapshot::IsVisible(uint32_t committed_id) const {
  return end_id && static_cast<int32_t>(committed_id - *end_id) < 0 &&
         std::ranges::find(running_ids, committed_id) == running_ids.end();
}

}  // namespace spantree::postgres
