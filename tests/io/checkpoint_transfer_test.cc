#include "io/checkpoint_transfer.h"

#include <gmock/gmock.h>

#include "io/logging.h"
#include "io/test_checkpoints.h"
#include "sim_runtime/world.h"

namespace spantree {
namespace {

using std::chrono::milliseconds;
using std::chrono::minutes;
using std::chrono::seconds;
using testing::ElementsAre;
using testing::IsEmpty;

struct TransferService : Service {
  explicit TransferService(Runtime& runtime)
      : rpc(runtime), server(rpc, [](const CheckpointReader&, bool) { return true; }) {}

  void HandleMessage(Address sender, wire::Message message) override {
    if (rpc.HandleReply(message)) return;
    server.HandleRequest({sender, message.request_id()}, message.checkpoint());
  }

  Rpc rpc;
  CheckpointServer server;
  SourceSpeedTable source_speeds;
  std::unique_ptr<CheckpointDownload> download;
};

// Node 0 downloads from nodes 1 and 2.
class CheckpointTransferTest : public testing::TestWithParam<uint64_t> {
 protected:
  CheckpointTransferTest() {
    SetMinimumSeverity(Severity::kOff);
    const auto create_service = [](Runtime& runtime) {
      return std::make_unique<TransferService>(runtime);
    };
    for (int index = 0; index < 3; ++index) {
      world.AddMachine({ServiceKind::kLog}, create_service).Start();
    }
  }

  sim::Disk& GetDisk(NodeId node) { return world.GetMachine(node).disk(); }
  TransferService& GetService(NodeId node) {
    return static_cast<TransferService&>(*world.GetMachine(node).FindService(ServiceKind::kLog));
  }

  TestCheckpoint StoreCheckpoint(NodeId node, uint64_t epoch, size_t mebibyte_count = 1) {
    TestCheckpoint checkpoint =
        CreateTestCheckpoint(epoch, std::vector<size_t>(mebibyte_count, 1 << 20));
    WriteTestCheckpoint(*GetDisk(node).OpenDirectory(), checkpoint);
    return checkpoint;
  }

  void StartDownload(CheckpointHeader minimum = {}) {
    TransferService& service = GetService(0);
    result_.reset();
    service.download = std::make_unique<CheckpointDownload>(
        service.rpc, service.source_speeds, std::vector<Address>{{1}, {2}}, kCheckpointName,
        minimum, min_free_bytes, check_block, [this, &service](Result<CheckpointHeader> result) {
          service.download.reset();
          EXPECT_FALSE(result_.has_value());
          result_ = std::move(result);
        });
  }

  void WaitForFirstWrite() {
    ASSERT_TRUE(world.RunUntil([&] { return GetDisk(0).GetUsedBytes() > 0; }, minutes(1)));
  }

  bool has_result() const { return result_.has_value(); }

  void ExpectDownload(const TestCheckpoint& expected) {
    ASSERT_TRUE(world.RunUntil([&] { return has_result(); }, minutes(10)));
    ASSERT_TRUE(*result_) << result_->error().message;
    EXPECT_EQ(**result_, expected.header);
    world.GetMachine(0).CutPower(sim::PowerLossMode::kDropUnsynced);
    EXPECT_EQ(ReadTestCheckpoint(*GetDisk(0).OpenDirectory()), expected);
  }

  void ExpectError(wire::ErrorCode expected_code) {
    ASSERT_TRUE(world.RunUntil([&] { return has_result(); }, minutes(1)));
    ASSERT_FALSE(*result_);
    EXPECT_EQ(result_->error().code, expected_code);
  }

  std::vector<std::string> ListReceiverFiles() {
    world.RunFor(seconds(10));
    return GetDisk(0).OpenDirectory()->ListFiles();
  }

  sim::World world{GetParam()};
  uint64_t min_free_bytes = 0;
  BlockSink check_block = [](std::string_view) {};

 private:
  std::optional<Result<CheckpointHeader>> result_;
};

TEST_P(CheckpointTransferTest, CopiesTheNewestFileAndReleasesAllPins) {
  StoreCheckpoint(1 + GetParam() % 2, 5);
  const TestCheckpoint newest = StoreCheckpoint(2 - GetParam() % 2, 6);
  StartDownload();
  ExpectDownload(newest);
  world.RunFor(seconds(1));
  EXPECT_EQ(GetService(1).server.GetPinCount() + GetService(2).server.GetPinCount(), 0);
}

TEST_P(CheckpointTransferTest, LeavesTheMinimumOfFreeSpace) {
  const TestCheckpoint checkpoint = StoreCheckpoint(1, 5, /*mebibyte_count=*/4);
  min_free_bytes = 2 << 20;
  GetDisk(0).options().capacity_bytes = 5 << 20;
  StartDownload();
  ExpectError(wire::DISK_FULL);
  EXPECT_THAT(ListReceiverFiles(), IsEmpty());

  GetDisk(0).options().capacity_bytes = 7 << 20;
  StartDownload();
  ExpectDownload(checkpoint);
}

TEST_P(CheckpointTransferTest, RefusesFilesBelowTheMinimum) {
  StoreCheckpoint(1, 5);
  StartDownload({Epoch(6), Version(50)});
  ExpectError(wire::NOT_FOUND);
  StartDownload({Epoch(5), Version(51)});
  ExpectError(wire::NOT_FOUND);
  EXPECT_THAT(ListReceiverFiles(), IsEmpty());
}

TEST_P(CheckpointTransferTest, ReportsNotFoundWhenNoSourceResponds) {
  StoreCheckpoint(1, 5);
  world.Isolate({0});
  StartDownload();
  ExpectError(wire::NOT_FOUND);
}

TEST_P(CheckpointTransferTest, SkipsADamagedSource) {
  const TestCheckpoint intact = StoreCheckpoint(1, 5);
  StoreCheckpoint(2, 6);
  ASSERT_TRUE(GetDisk(2).FlipRandomBit(ServiceKind::kLog));
  StartDownload();
  ExpectDownload(intact);
}

TEST_P(CheckpointTransferTest, SkipsASourceWhoseBlocksAreRefused) {
  const TestCheckpoint accepted = StoreCheckpoint(1, 5);
  StoreCheckpoint(2, 6);
  check_block = [&](std::string_view block) {
    if (block != accepted.blocks.front()) throw CorruptionError("foreign block");
  };
  StartDownload();
  ExpectDownload(accepted);
}

TEST_P(CheckpointTransferTest, MovesOnWhenTheDiskOfTheSourceStalls) {
  const TestCheckpoint older = StoreCheckpoint(1, 5);
  StoreCheckpoint(2, 6, 12);
  StartDownload();
  WaitForFirstWrite();
  Runtime& source = GetService(2).rpc.runtime();
  GetDisk(2).options().sync_latency = minutes(60);
  source.RunInBackground(Lane::kUrgentDisk, [&] { source.GetFileSystem().SyncDirectory(); }, [] {});
  ExpectDownload(older);
}

TEST_P(CheckpointTransferTest, MovesOnFromASlowSource) {
  const TestCheckpoint older = StoreCheckpoint(1, 5);
  StoreCheckpoint(2, 6, 12);
  GetDisk(2).options().bytes_per_second = 50'000;
  StartDownload();
  EXPECT_TRUE(world.RunUntil([&] { return has_result(); }, seconds(25)));
  ExpectDownload(older);
}

TEST_P(CheckpointTransferTest, SmallFilesAddUpToAMeasurementOfASlowSource) {
  const TestCheckpoint older = StoreCheckpoint(1, 5);
  StoreCheckpoint(2, 6);
  GetDisk(2).options().bytes_per_second = 100'000;
  // Each file takes 10 s from node 2.
  for (int count = 0; count < 10; ++count) {
    StartDownload();
    ASSERT_TRUE(world.RunUntil([&] { return has_result(); }, minutes(1)));
  }
  EXPECT_LT(world.GetTime(), seconds(30));
  ExpectDownload(older);
}

TEST_P(CheckpointTransferTest, OnlyTheFirstOfSequentialDownloadsWaitsForADeadSource) {
  const TestCheckpoint checkpoint = StoreCheckpoint(1, 5);
  world.GetMachine(2).Pause();
  for (int count = 0; count < 20; ++count) {
    StartDownload();
    ASSERT_TRUE(world.RunUntil([&] { return has_result(); }, minutes(1)));
  }
  EXPECT_LT(world.GetTime(), seconds(4));
  ExpectDownload(checkpoint);
}

TEST_P(CheckpointTransferTest, MovesOnToASourceWhoseOfferWasLate) {
  const TestCheckpoint older = StoreCheckpoint(1, 5);
  StoreCheckpoint(2, 6, 12);
  GetDisk(2).options().bytes_per_second = 50'000;
  world.GetMachine(1).Pause();
  StartDownload();
  world.RunFor(seconds(2));
  world.GetMachine(1).Resume();
  EXPECT_TRUE(world.RunUntil([&] { return has_result(); }, seconds(25)));
  ExpectDownload(older);
}

TEST_P(CheckpointTransferTest, ChangesOnlyOnceBetweenEquallySlowSources) {
  const TestCheckpoint older = StoreCheckpoint(1, 5, 12);
  StoreCheckpoint(2, 6, 12);
  for (const NodeId node : {1, 2}) GetDisk(node).options().bytes_per_second = 50'000;
  StartDownload();
  // The file takes 252 s.
  EXPECT_TRUE(world.RunUntil([&] { return has_result(); }, seconds(280)));
  ExpectDownload(older);
}

TEST_P(CheckpointTransferTest, ReturnsToASlowSourceIfTheOtherIsDamaged) {
  StoreCheckpoint(1, 5);
  ASSERT_TRUE(GetDisk(1).FlipRandomBit(ServiceKind::kLog));
  const TestCheckpoint intact = StoreCheckpoint(2, 6, 12);
  GetDisk(2).options().bytes_per_second = 50'000;
  StartDownload();
  ExpectDownload(intact);
}

TEST_P(CheckpointTransferTest, MovesOnWhenTheSourceDies) {
  const TestCheckpoint older = StoreCheckpoint(1, 5);
  StoreCheckpoint(2, 6, 6);
  StartDownload();
  WaitForFirstWrite();
  world.GetMachine(2).Crash();
  ExpectDownload(older);
}

TEST_P(CheckpointTransferTest, StartsAgainWhenTheOnlySourceRestarts) {
  const TestCheckpoint checkpoint = StoreCheckpoint(1, 5, 6);
  StartDownload();
  WaitForFirstWrite();
  world.GetMachine(1).Crash();
  world.GetMachine(1).Start();
  ExpectDownload(checkpoint);
}

TEST_P(CheckpointTransferTest, CompletesOnAnUnreliableNetwork) {
  world.network().options() = {.loss_probability = 0.2,
                               .duplication_probability = 0.2,
                               .delay_probability = 0.2,
                               .max_delay = milliseconds(900)};
  const TestCheckpoint checkpoint = StoreCheckpoint(1, 5, 6);
  StartDownload();
  ExpectDownload(checkpoint);
}

TEST_P(CheckpointTransferTest, CompletesOnASlowDiskWhileTheSourceReplacesItsFile) {
  // One chunk takes longer than an unreachable source is tolerated, and the receiver's window
  // longer than an unused pin lasts.
  const NodeId slow_node = GetParam() % 2;
  GetDisk(slow_node).options().bytes_per_second = slow_node == 0 ? 15'000 : 100'000;
  const TestCheckpoint pinned = StoreCheckpoint(1, 5, 5);
  StartDownload();
  for (uint64_t epoch = 6; epoch < 100 && !has_result(); ++epoch) {
    world.RunFor(seconds(10));
    StoreCheckpoint(1, epoch, 0);
  }
  ExpectDownload(pinned);
}

TEST_P(CheckpointTransferTest, WaitsForASourceWhoseDiskLaneIsBusy) {
  const TestCheckpoint checkpoint = StoreCheckpoint(1, 5);
  Runtime& source = GetService(1).rpc.runtime();
  GetDisk(1).options().sync_latency = minutes(3);
  source.RunInBackground(Lane::kUrgentDisk, [&] { source.GetFileSystem().SyncDirectory(); }, [] {});
  StartDownload();
  ExpectDownload(checkpoint);
}

TEST_P(CheckpointTransferTest, DoesNotWaitUntilTheSourceHasWrittenAnotherFile) {
  const TestCheckpoint checkpoint = StoreCheckpoint(1, 5);
  Runtime& source = GetService(1).rpc.runtime();
  GetDisk(1).options().sync_latency = minutes(3);
  source.RunInBackground(Lane::kBulkDisk, [&] { source.GetFileSystem().SyncDirectory(); }, [] {});
  StartDownload();
  EXPECT_TRUE(world.RunUntil([&] { return has_result(); }, minutes(1)));
  ExpectDownload(checkpoint);
}

TEST_P(CheckpointTransferTest, WaitsForAHungSourceUntilItsBusyTimeout) {
  Runtime& source = GetService(1).rpc.runtime();
  GetDisk(1).options().sync_latency = minutes(60);
  source.RunInBackground(Lane::kUrgentDisk, [&] { source.GetFileSystem().SyncDirectory(); }, [] {});
  StartDownload();
  GetService(0).download->SetBusyTimeout({1}, seconds(30));
  world.RunFor(seconds(30));
  EXPECT_FALSE(has_result());
  ExpectError(wire::NOT_FOUND);
}

TEST_P(CheckpointTransferTest, LocalDiskErrorKeepsThePreviousFile) {
  const TestCheckpoint previous = StoreCheckpoint(0, 4);
  StoreCheckpoint(1, 5, 3);
  if (GetParam() % 2 == 0) {
    GetDisk(0).options().capacity_bytes = 2 << 20;
  } else {
    GetDisk(0).FailNextSync(sim::SyncFailure::kDataStillCached);
  }
  StartDownload();
  ExpectError(wire::DISK_FULL);
  EXPECT_THAT(ListReceiverFiles(), ElementsAre(kCheckpointName));
  EXPECT_EQ(ReadTestCheckpoint(*GetDisk(0).OpenDirectory()), previous);
}

TEST_P(CheckpointTransferTest, CancellationLeavesNoFileAndNoPin) {
  StoreCheckpoint(1, 5, 3);
  StartDownload();
  WaitForFirstWrite();
  GetService(0).download.reset();
  EXPECT_THAT(ListReceiverFiles(), IsEmpty());
  EXPECT_EQ(GetService(1).server.GetPinCount(), 0);
  EXPECT_FALSE(has_result());
}

TEST_P(CheckpointTransferTest, PinsAreBoundedAndExpire) {
  const TestCheckpoint checkpoint = StoreCheckpoint(1, 5);
  for (uint64_t transfer_id = 0; transfer_id < 2 * CheckpointServer::kMaxPinCount; ++transfer_id) {
    wire::CheckpointMessage request;
    request.set_transfer_id(transfer_id);
    request.mutable_open()->set_name(kCheckpointName);
    GetService(1).server.HandleRequest({{2}, 1}, request);
  }
  EXPECT_EQ(GetService(1).server.GetPinCount(), CheckpointServer::kMaxPinCount);
  StartDownload();
  ExpectDownload(checkpoint);
}

INSTANTIATE_TEST_SUITE_P(Seeds, CheckpointTransferTest, testing::Range<uint64_t>(0, 4));

}  // namespace
}  // namespace spantree
