// An intact file turns up under the name of another, or on another node.
#include <gtest/gtest.h>

#include "cluster/member/checkpointer.h"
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

TEST(ForeignFileTest, CheckpointOfAnotherSlotIsReplaced) {
  for (const auto copy_checkpoint : {CopyFile, CopyBlocks}) {
    Scenario scenario(MakeScenarioConfig(ChooseRoles(3)));
    scenario.WaitUntilTruncated(scenario.CommitRandomRequests(1));
    const NodeId node = scenario.cluster().GetPlacement().slots(0).nodes(0);
    scenario.GetMachine(node).Crash();
    copy_checkpoint(*scenario.GetMachine(node).disk().OpenDirectory(ServiceKind::kShard),
                    GetSlotCheckpointName(1), GetSlotCheckpointName(0));
    scenario.GetMachine(node).Start();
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
                      GetSlotCheckpointName(1), GetSlotCheckpointName(0));
      scenario.RestartWithEmptyDisk(1);
      CheckFinalState(scenario);
    }
  }
}

}  // namespace
}  // namespace spantree::sim
