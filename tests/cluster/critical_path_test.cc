#include "rpc/critical_path.h"

#include <gtest/gtest.h>

namespace spantree {
namespace {

TimePoint MakeTime(int64_t microseconds) { return TimePoint(Duration(microseconds)); }

int64_t GetMicroseconds(const CriticalPath& path, PathStage stage) {
  return path.durations()[static_cast<size_t>(stage)].count();
}

TEST(CriticalPathTest, StagesOfAnotherClockAddUpToTheLocalTime) {
  CriticalPath shard(MakeTime(9000));
  shard.EndStage(PathStage::kAdvance, MakeTime(9020));
  shard.EndStage(PathStage::kSearch, MakeTime(9050));
  wire::CriticalPath encoded;
  shard.Encode(encoded);

  CriticalPath cell(MakeTime(100));
  cell.EndStage(PathStage::kCut, MakeTime(110));
  cell.EndRemoteStages(encoded, PathStage::kShardTransit, MakeTime(167));
  EXPECT_EQ(GetMicroseconds(cell, PathStage::kCut), 10);
  EXPECT_EQ(GetMicroseconds(cell, PathStage::kAdvance), 20);
  EXPECT_EQ(GetMicroseconds(cell, PathStage::kShardTransit), 7);

  CriticalPath late_request(MakeTime(100));
  late_request.EndRemoteStages(encoded, PathStage::kShardTransit, MakeTime(135));
  EXPECT_EQ(GetMicroseconds(late_request, PathStage::kSearch), 30);
  EXPECT_EQ(GetMicroseconds(late_request, PathStage::kAdvance), 5);
  EXPECT_EQ(GetMicroseconds(late_request, PathStage::kShardTransit), 0);
}

}  // namespace
}  // namespace spantree
