#include <gtest/gtest.h>

#include <ctime>

#include "cluster/member/reports.h"

namespace spantree {
namespace {

// The log leader looks up every replica several times per report interval, on the Raft thread.
TEST(ReplicaReportTest, LookupsOfAllSlotsTakeLessThanQuadraticTime) {
  constexpr uint32_t kSlotCount = 400'000;
  ReplicaReports replicas;
  for (uint32_t slot = 0; slot < kSlotCount; slot += 2) replicas.Add()->set_slot(slot);
  const std::clock_t deadline = std::clock() + 10 * CLOCKS_PER_SEC;  // CPU time.
  for (uint32_t slot = 0; slot < kSlotCount; ++slot) {
    ASSERT_EQ(FindReplicaReport(replicas, Slot(slot)),
              slot % 2 == 0 ? &replicas[slot / 2] : nullptr);
    ASSERT_TRUE(slot % 1000 != 0 || std::clock() < deadline) << "slot=" << slot;
  }
}

}  // namespace
}  // namespace spantree
