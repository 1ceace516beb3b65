#include "io/memory_account.h"

#include <gtest/gtest.h>

#include <random>
#include <thread>
#include <vector>

#include "io/runtime.h"

namespace spantree {
namespace {

constexpr uint64_t kMebibyte = 1 << 20;

// The limit is 1,000 MiB, and the threshold 900 MiB.
class MemoryAccountTest : public testing::Test {
 protected:
  MemoryAccountTest() { account->SetThreshold(0.9); }

  MemoryReservation MakeReservation(MemoryUse use) const { return {account, use}; }
  static std::optional<wire::ErrorCode> Resize(MemoryReservation& reservation, uint64_t mebibytes) {
    const std::optional<Error> error = reservation.TryResize(mebibytes * kMebibyte);
    return error ? std::optional(error->code) : std::nullopt;
  }
  uint64_t MeasureMebibytes() const {
    return account->MeasureRequiredBytes(UINT64_MAX) / kMebibyte;
  }

  uint64_t resident_mebibytes = 100;
  std::atomic<uint64_t> free_page_mebibytes = 0;
  std::atomic<int> measurement_count = 0;
  const std::shared_ptr<MemoryAccount> account = std::make_shared<MemoryAccount>(
      1000 * kMebibyte, [this](uint64_t peak_array_bytes, uint64_t max_bytes) {
        ++measurement_count;
        const uint64_t used_bytes = resident_mebibytes * kMebibyte + peak_array_bytes;
        if (used_bytes + free_page_mebibytes * kMebibyte > max_bytes) free_page_mebibytes = 0;
        return used_bytes + free_page_mebibytes * kMebibyte;
      });
};

TEST_F(MemoryAccountTest, SmallReservationNeedsNoMeasurement) {
  resident_mebibytes = 2000;
  MemoryReservation reservation = MakeReservation(MemoryUse::kRead);
  EXPECT_EQ(Resize(reservation, 3), std::nullopt);
  EXPECT_EQ(measurement_count, 0);
}

TEST_F(MemoryAccountTest, ReadsEndAtTheThresholdAndWritesAtTheLimit) {
  account->SetPeakArrayBytes(ServiceKind::kForest, 150 * kMebibyte);
  account->SetPeakArrayBytes(ServiceKind::kShard, 50 * kMebibyte);
  for (const auto& [use, free_mebibytes] :
       {std::pair(MemoryUse::kRead, 600), {MemoryUse::kSnapshot, 600}, {MemoryUse::kWrite, 700}}) {
    MemoryReservation reservation = MakeReservation(use);
    EXPECT_EQ(Resize(reservation, free_mebibytes + 1), wire::MEMORY_FULL);
    EXPECT_EQ(account->GetReservedBytes(use), 0);
    EXPECT_EQ(Resize(reservation, free_mebibytes), std::nullopt);
  }
}

TEST_F(MemoryAccountTest, RefusalNamesItsCause) {
  MemoryReservation first = MakeReservation(MemoryUse::kRead);
  MemoryReservation second = MakeReservation(MemoryUse::kWrite);
  ASSERT_EQ(Resize(first, 500), std::nullopt);
  EXPECT_EQ(Resize(second, 500), wire::OVERLOADED);
  const std::optional<Error> error = second.TryResize(950 * kMebibyte);
  ASSERT_TRUE(error);
  EXPECT_EQ(error->message,
            "the request needs 950 MiB, but this node has 900 MiB free of its --memory-limit of "
            "1000 MiB; give it more memory, or send a smaller request");
  first.Release();
  EXPECT_EQ(Resize(second, 500), std::nullopt);
}

TEST_F(MemoryAccountTest, OtherReservationOfTheSameRequestIsNoOverload) {
  MemoryReservation body = MakeReservation(MemoryUse::kRead);
  MemoryReservation computation = MakeReservation(MemoryUse::kQuery);
  ASSERT_EQ(Resize(body, 500), std::nullopt);
  EXPECT_EQ(Resize(computation, 500), wire::OVERLOADED);
  const std::optional<Error> error = computation.TryResize(500 * kMebibyte, body.byte_count());
  EXPECT_EQ(error.value_or(Error()).code, wire::MEMORY_FULL);
}

TEST_F(MemoryAccountTest, AllocatedBytesCountOnce) {
  MemoryReservation first = MakeReservation(MemoryUse::kRead);
  MemoryReservation second = MakeReservation(MemoryUse::kRead);
  ASSERT_EQ(Resize(first, 400), std::nullopt);
  resident_mebibytes += 400;
  EXPECT_EQ(Resize(second, 400), wire::OVERLOADED);
  first.MarkAllocated();
  EXPECT_EQ(Resize(second, 400), std::nullopt);
}

TEST_F(MemoryAccountTest, OnlySnapshotsTakeTheMemoryOfPutsBeforeTheirAllocation) {
  MemoryReservation write = MakeReservation(MemoryUse::kWrite);
  MemoryReservation snapshot = MakeReservation(MemoryUse::kSnapshot);
  ASSERT_EQ(Resize(write, 200), std::nullopt);
  ASSERT_EQ(Resize(snapshot, 300), std::nullopt);
  EXPECT_EQ(MeasureMebibytes(), 400);
  resident_mebibytes = 601;
  EXPECT_TRUE(account->IsFull());
  ASSERT_EQ(Resize(snapshot, 100), std::nullopt);
  EXPECT_EQ(MeasureMebibytes(), 701);
}

TEST_F(MemoryAccountTest, FullNodeGrantsOneOrdinaryRequestOfEachUseBesideSmallOnes) {
  resident_mebibytes = 1000;
  MemoryReservation first = MakeReservation(MemoryUse::kWrite);
  MemoryReservation second = MakeReservation(MemoryUse::kWrite);
  MemoryReservation read = MakeReservation(MemoryUse::kRead);
  EXPECT_EQ(Resize(first, 32), std::nullopt);
  EXPECT_EQ(Resize(first, 64), std::nullopt);
  EXPECT_EQ(Resize(first, 65), wire::MEMORY_FULL);
  EXPECT_EQ(Resize(second, 32), wire::OVERLOADED);
  EXPECT_EQ(Resize(second, 1), std::nullopt);
  EXPECT_EQ(Resize(read, 32), std::nullopt);
  first = MakeReservation(MemoryUse::kWrite);
  EXPECT_EQ(Resize(second, 32), std::nullopt);
}

TEST_F(MemoryAccountTest, FreePagesRefuseNoLargeReservation) {
  free_page_mebibytes = 700;
  MemoryReservation reservation = MakeReservation(MemoryUse::kRead);
  EXPECT_EQ(Resize(reservation, 100), std::nullopt);
  EXPECT_EQ(free_page_mebibytes, 700);
  EXPECT_EQ(Resize(reservation, 800), std::nullopt);
  EXPECT_EQ(free_page_mebibytes, 0);
}

TEST_F(MemoryAccountTest, ConcurrentReservationsStayWithinTheFreeMemoryAndLeakNothing) {
  std::atomic<uint64_t> held_mebibytes = 0;
  const auto resize_randomly = [&](int seed) {
    std::mt19937 random(seed);
    MemoryReservation reservation = MakeReservation(MemoryUse::kSnapshot);
    for (int index = 0; index < 20'000; ++index) {
      held_mebibytes -= reservation.byte_count() / kMebibyte;
      std::ignore = Resize(reservation, random() % (1 << random() % 10));
      // The free memory, the guaranteed share and the overdraft.
      EXPECT_LE(held_mebibytes += reservation.byte_count() / kMebibyte, 800 + 16 + 64);
    }
    held_mebibytes -= reservation.byte_count() / kMebibyte;
  };
  {
    std::vector<std::jthread> threads;
    threads.reserve(8);
    for (int seed = 0; seed < 8; ++seed) threads.emplace_back(resize_randomly, seed);
  }
  EXPECT_EQ(account->GetReservedBytes(MemoryUse::kSnapshot), 0);
  EXPECT_EQ(MeasureMebibytes(), 100);
}

}  // namespace
}  // namespace spantree
