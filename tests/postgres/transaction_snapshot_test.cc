#include "postgres/transaction_snapshot.h"

#include <gtest/gtest.h>

namespace spantree::postgres {
namespace {

TEST(TransactionSnapshotTest, SeesEarlierTransactionsThatHaveEndedAcrossAWraparound) {
  const TransactionSnapshot snapshot{.end_id = 10, .running_ids = {0xfffffff0, 7}};
  for (const uint32_t id : {0xffffffefU, 0xffffffffU, 9U})
    EXPECT_TRUE(snapshot.IsVisible(id)) << id;
  for (const uint32_t id : {0xfffffff0U, 7U, 10U, 11U}) EXPECT_FALSE(snapshot.IsVisible(id)) << id;
  EXPECT_FALSE(TransactionSnapshot().IsVisible(0xffffffff));
}

}  // namespace
}  // namespace spantree::postgres
