#include "http/memory_queue.h"

#include <gtest/gtest.h>

#include <optional>

namespace spantree {
namespace {

using Ticket = MemoryQueue::Ticket;

constexpr uint64_t kBodyBytes = 2 << 20;  // Its request counts as 14 MiB.

TEST(MemoryQueueTest, FullNodeAdmitsOneRequestOfEachClass) {
  MemoryQueue queue([] { return 0; });
  Ticket write(queue, RequestClass::kWrite, 32 << 20);
  Ticket second_write(queue, RequestClass::kWrite, kBodyBytes);
  Ticket query(queue, RequestClass::kQuery, kBodyBytes);
  EXPECT_TRUE(write.TryAdmit());
  EXPECT_FALSE(second_write.TryAdmit());
  EXPECT_TRUE(query.TryAdmit());
}

TEST(MemoryQueueTest, AdmitsInOrderAsMemoryBecomesFree) {
  uint64_t free_bytes = 27 << 20;
  MemoryQueue queue([&] { return free_bytes; });
  std::optional<Ticket> first(std::in_place, queue, RequestClass::kWrite, kBodyBytes);
  std::optional<Ticket> abandoned(std::in_place, queue, RequestClass::kWrite, kBodyBytes);
  Ticket second(queue, RequestClass::kWrite, 2 * kBodyBytes);
  Ticket third(queue, RequestClass::kWrite, MemoryQueue::kMinBodyBytes);
  int admission_count = 0;
  second.AwaitAdmission([&](const Result<std::monostate>&) { ++admission_count; });
  EXPECT_FALSE(third.TryAdmit());

  abandoned.reset();
  EXPECT_EQ(admission_count, 0);
  first.reset();
  EXPECT_EQ(admission_count, 1);
  EXPECT_FALSE(third.TryAdmit());
  free_bytes = 29 << 20;
  EXPECT_TRUE(third.TryAdmit());
}

}  // namespace
}  // namespace spantree
