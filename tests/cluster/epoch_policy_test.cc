#include <gmock/gmock.h>

#include "cluster/epoch/epoch_history.h"
#include "cluster/epoch/epoch_limit.h"
#include "forest/forest.h"

namespace spantree {
namespace {

using std::chrono::milliseconds;

TEST(EpochLimitTest, RisesWithTheGraphWhileEpochsAreFast) {
  EpochLimit limit(200'000);
  EXPECT_EQ(limit.GetUpdateLimit(40'000'000), 200'000);
  limit.RecordEpoch(1000, Duration(0));
  EXPECT_EQ(limit.GetUpdateLimit(1'000'000), 200'000);
  EXPECT_EQ(limit.GetUpdateLimit(5'000'000), 400'000);
  EXPECT_EQ(limit.GetUpdateLimit(40'000'000), 800'000);
  limit.RecordEpoch(400'000, milliseconds(1000));
  EXPECT_EQ(limit.GetUpdateLimit(40'000'000), 600'000);
  limit.RecordEpoch(400'000, milliseconds(5000));
  EXPECT_EQ(limit.GetUpdateLimit(40'000'000), 200'000);
}

TEST(EpochHistoryTest, BacklogDisplacesAtMostOneThirdOfTheEpochs) {
  constexpr uint64_t kRecordBytes = 100'000;
  for (const auto& [backlog_count, expected_epoch_count] :
       {std::pair(0, 29), std::pair(5, 24), std::pair(20, 19), std::pair(40, 19)}) {
    EpochHistory history(*Forest().GetView(), /*max_bytes=*/30 * kRecordBytes);
    for (uint64_t epoch = 1; epoch <= 100; ++epoch) {
      while (history.last_version() < Version(epoch + backlog_count)) {
        history.AddUpdates(
            {history.last_version(), history.last_version() + 1, std::string(kRecordBytes, '\0')});
      }
      history.AddEpoch(*Forest::Build({}, Epoch(epoch), Version(epoch))->GetView(),
                       EncodeEpoch(nullptr, {}));
    }
    EXPECT_EQ(Version(100) - history.first_version(), expected_epoch_count)
        << "backlog_count=" << backlog_count;
  }
}

}  // namespace
}  // namespace spantree
