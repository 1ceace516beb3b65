// An intact file turns up under the name of another, or on another node.
#include <gtest/gtest.h>

#include "graph/array_codec.h"
#include "io/checkpoint_file.h"
#include "io/checksum.h"
#include "io/struct_codec.h"
#include "simulator/scenario.h"

namespace spantree::sim {
namespace {

void CopyFile(FileSystem& files, const std::string& source, const std::string& destination) {
  const std::shared_ptr<File> file = files.OpenFile(source);
  files.CreateFile(destination)->Write(0, file->Read(0, file->GetSize()));
}

// The result equals a file of a release that stored no name.
void CopyBlocks(FileSystem& files, const std::string& source, const std::string& destination) {
  const auto reader = CheckpointReader::Open(files, source);
  const auto write_blocks = [&](const BlockSink& sink) {
    while (const auto block = reader->ReadBlock()) sink(*block);
  };
  WriteCheckpoint(files, destination, reader->header(), write_blocks, reader->history());
}

void CheckFinalState(Scenario& scenario) {
  scenario.WaitUntilHealthy();
  scenario.CheckAllLinks();
  scenario.client().history().CheckNothingLost();
}

// Every release names the file by the slot's index, which differs from Slot::value.
TEST(CheckpointNameTest, FileIsNamedByTheIndexOfItsLinks) {
  constexpr uint64_t kSlotCount = 3;
  Scenario scenario(MakeScenarioConfig(MakeSeparateRoles(1, 1, kSlotCount)));
  scenario.WaitUntilTruncated(scenario.CommitRandomRequests(1));
  const auto files = scenario.GetMachine(2).disk().OpenDirectory(ServiceKind::kShard);
  for (uint64_t index = 0; index < kSlotCount; ++index) {
    const auto reader = CheckpointReader::Open(*files, fmt::format("slot-{}.checkpoint", index));
    ASSERT_TRUE(reader) << "index=" << index;
    const std::vector<Link> links = DecodeArray<Link>(reader->ReadBlock().value());
    ASSERT_FALSE(links.empty());
    for (const Link& link : links) {
      EXPECT_EQ(((MixBits(link.id.value) >> 32) * kSlotCount) >> 32, index);
    }
  }
}

TEST(ForeignFileTest, CheckpointOfAnotherSlotIsReplaced) {
  for (const auto copy_checkpoint : {CopyFile, CopyBlocks}) {
    Scenario scenario(MakeScenarioConfig(ChooseRoles(3)));
    scenario.WaitUntilTruncated(scenario.CommitRandomRequests(1));
    const NodeId node = scenario.cluster().GetPlacement().slots(0).nodes(0);
    scenario.GetMachine(node).Crash();
    copy_checkpoint(*scenario.GetMachine(node).disk().OpenDirectory(ServiceKind::kShard),
                    "slot-1.checkpoint", "slot-0.checkpoint");
    scenario.GetMachine(node).Start();
    CheckFinalState(scenario);
  }
}

// Rewrites the file `name` without its origin and its blocks, as an earlier release for no links.
void WriteUnnamedEmptyCheckpoint(FileSystem& files, const std::string& name) {
  const std::string history = CheckpointReader::Open(files, name)->history().SerializeAsString();
  constexpr size_t kChecksumOffset = 32;
  std::string bytes = files.OpenFile(name)->Read(0, kChecksumOffset + sizeof(uint64_t));
  uint64_t checksum = DecodeStruct<uint64_t>(bytes.substr(kChecksumOffset));
  const auto append_block = [&](uint64_t byte_count, std::string_view block) {
    checksum = ComputeChecksum(block, checksum ^ byte_count);
    bytes += GetStructBytes(std::array{byte_count, checksum});
    bytes += block;
  };
  append_block(history.size(), history);
  append_block(UINT64_MAX, "");
  files.CreateFile(name)->Write(0, bytes);
}

TEST(ForeignFileTest, EmptyCheckpointWithoutANameIsReplaced) {
  Scenario scenario(MakeScenarioConfig(ChooseRoles(3)));
  scenario.WaitUntilTruncated(scenario.CommitRandomRequests(1));
  const NodeId node = scenario.cluster().GetPlacement().slots(0).nodes(0);
  scenario.GetMachine(node).Crash();
  const auto files = scenario.GetMachine(node).disk().OpenDirectory(ServiceKind::kShard);
  WriteUnnamedEmptyCheckpoint(*files, "slot-0.checkpoint");
  ASSERT_FALSE(CheckpointReader::Open(*files, "slot-0.checkpoint")->ReadBlock());
  scenario.GetMachine(node).Start();
  CheckFinalState(scenario);
}

TEST(ForeignFileTest, EmptyCheckpointWithoutANameWaitsForReplicasThatStartLater) {
  ClusterConfig config = MakeScenarioConfig(MakeSeparateRoles(1, 1, 3));
  config.options.replacement_timeout = std::chrono::seconds(60);
  Scenario scenario(config);
  scenario.WaitUntilTruncated(scenario.CommitRandomRequests(1));
  for (const NodeId node : {2, 3, 4}) scenario.GetMachine(node).Crash();
  WriteUnnamedEmptyCheckpoint(*scenario.GetMachine(2).disk().OpenDirectory(ServiceKind::kShard),
                              "slot-0.checkpoint");
  scenario.GetMachine(2).Start();
  scenario.world().RunFor(std::chrono::seconds(20));
  for (const NodeId node : {3, 4}) scenario.GetMachine(node).Start();
  CheckFinalState(scenario);
}

TEST(ForeignFileTest, EmptyCheckpointsWithoutANameLoadOnAllReplicas) {
  for (const size_t node_count : {1, 3}) {
    Scenario scenario(MakeScenarioConfig(ChooseRoles(node_count)));
    scenario.CheckAllLinks();
    const auto request = Update::MakeDelete(LinkId(1));
    scenario.WaitUntilTruncated(scenario.CommitUpdates({request}));
    for (NodeId node = 0; node < node_count; ++node) {
      scenario.GetMachine(node).Crash();
      WriteUnnamedEmptyCheckpoint(
          *scenario.GetMachine(node).disk().OpenDirectory(ServiceKind::kShard),
          "slot-0.checkpoint");
    }
    scenario.cluster().StartAllNodes();
    scenario.CommitRandomRequests(2);
    CheckFinalState(scenario);
  }
}

TEST(ForeignFileTest, ForestIsNotRebuiltFromTheCheckpointOfAnotherSlot) {
  for (const auto copy_checkpoint : {CopyFile, CopyBlocks}) {
    for (const NodeId node : {2, 3, 4}) {
      Scenario scenario(MakeScenarioConfig(MakeSeparateRoles(1, 1, 3)));
      scenario.WaitUntilTruncated(scenario.CommitRandomRequests(1));
      scenario.world().RunFor(std::chrono::seconds(2));
      copy_checkpoint(*scenario.GetMachine(node).disk().OpenDirectory(ServiceKind::kShard),
                      "slot-1.checkpoint", "slot-0.checkpoint");
      scenario.RestartWithEmptyDisk(1);
      CheckFinalState(scenario);
    }
  }
}

}  // namespace
}  // namespace spantree::sim
