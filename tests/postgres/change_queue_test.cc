#include "postgres/change_queue.h"

#include <gtest/gtest.h>

namespace spantree::postgres {
namespace {

class ChangeQueueTest : public testing::Test {
 protected:
  bool PushChanges(size_t count, std::optional<Lsn> end_lsn, bool is_truncate = false) {
    ChangeBatch batch{.changes = {count, {.is_truncate = is_truncate}}, .end_lsn = end_lsn};
    return queue.TryPush(batch, {});
  }

  ChangeQueue queue{Lsn(10), 20};
};

TEST_F(ChangeQueueTest, TransactionsShareABatchThatFitsOneRequest) {
  EXPECT_TRUE(PushChanges(6, Lsn(11)));
  EXPECT_FALSE(PushChanges(1, Lsn(12), true));
  EXPECT_FALSE(PushChanges(1, std::nullopt));
  EXPECT_FALSE(PushChanges(5, Lsn(12)));
  EXPECT_TRUE(PushChanges(4, Lsn(12)));
  const ChangeBatch batch = queue.Pop({});
  EXPECT_EQ(batch.changes.size(), 10);
  EXPECT_EQ(batch.end_lsn, Lsn(12));
}

TEST_F(ChangeQueueTest, IdleLsnNeitherDecreasesNorEndsAnOpenTransaction) {
  PushChanges(0, Lsn(5));
  EXPECT_EQ(queue.Pop({}).end_lsn, Lsn(10));
  PushChanges(1, std::nullopt);
  queue.Pop({});
  EXPECT_EQ(queue.Pop({}).end_lsn, std::nullopt);
  PushChanges(0, Lsn(20));
  EXPECT_FALSE(PushChanges(1, Lsn(21)));
  EXPECT_EQ(queue.Pop({}).end_lsn, Lsn(20));
}

TEST_F(ChangeQueueTest, ErrorFollowsTheEarlierTransactions) {
  PushChanges(1, Lsn(11));
  queue.Fail(std::make_exception_ptr(std::runtime_error("invalid row")));
  EXPECT_EQ(queue.Pop({}).changes.size(), 1);
  EXPECT_THROW(queue.Pop({}), std::runtime_error);
}

}  // namespace
}  // namespace spantree::postgres
