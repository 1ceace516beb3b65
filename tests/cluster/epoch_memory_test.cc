// The limits of the epoch protocol on which cluster/topology/epoch_memory.h rests.
#include "cluster/topology/epoch_memory.h"

#include <gmock/gmock.h>

#include "cluster/epoch_transcript.h"

namespace spantree {
namespace {

using Lines = EpochTranscript::Lines;

TEST(EpochMemoryTest, MaxUpdateCountIsTheLastThatFits) {
  const EpochRole role{.has_forest = true, .replica_count = 3, .slot_count = 3};
  const GraphCounts graph{.site_count = 70'000, .slot_link_count = 170'000};
  const UpdateCounts request = UpdateCounts::MakeUniform(kMaxUpdatesPerRequest, role.slot_count);
  for (const uint64_t byte_count : {0, 1 << 20, 300 << 20}) {
    const auto fits = [&](const UpdateCounts& counts) {
      return ComputeEpochBytes(role, graph, counts) <= byte_count;
    };
    const uint64_t count = FindMaxUpdateCount(request, fits);
    EXPECT_TRUE(fits(request.ScaleTo(count)));
    EXPECT_FALSE(fits(request.ScaleTo(count + 1)));
  }
}

TEST(EpochMemoryTest, EpochExceedsTheCombinedLimitOnlyWithASingleRequest) {
  EpochTranscript node(3);
  for (const size_t update_count : {4, 4, 30, 4, 4, 4}) node.AddWrite(update_count);
  std::vector<uint64_t> boundaries = {0};
  while (boundaries.back() < 50) {
    const Version boundary = node.state.history.FindBoundary(
        Version(boundaries.back()), /*update_count=*/20, /*max_combined_count=*/10);
    boundaries.push_back(boundary.value);
  }
  EXPECT_THAT(boundaries, testing::ElementsAre(0, 8, 38, 46, 50));
}

TEST(EpochMemoryTest, CellDiscardsTheCertificatesOfANodeThatOutrunsIt) {
  EpochTranscript node(3);
  node.AddWrite();
  const wire::AttemptId id = node.MakeId(1);
  node.ReceivePoll(0, id);
  node.ReceiveRequest(1, id);
  std::vector<LabelledLink> links(kMaxQueuedCertificateBytes / 6);
  for (size_t index = 0; index < links.size(); ++index)
    links[index].key.id = LinkId(MixBits(index));
  wire::ClusterMessage message;
  wire::SlotResult& result = *message.mutable_slot_result();
  *result.mutable_attempt() = id;
  result.set_certificate(EncodeList(links));
  result.set_changed_links(EncodeList(std::vector<Link>()));
  ASSERT_GT(result.certificate().size(), kMaxQueuedCertificateBytes);
  const auto receive_result = [&](uint32_t index) {
    result.set_slot(Slot(index, EpochTranscript::kSlotCount).value);
    return node.ReceiveMessage({10, ServiceKind::kShard}, message);
  };

  node.holds_computations = true;
  for (const uint32_t index : {1, 2, 0}) receive_result(index);
  node.holds_computations = false;
  node.TakeActions();
  EXPECT_EQ(node.ReceivePoll(0, id), Lines{"to 10: epoch 0 advance search 0..1"});
  EXPECT_EQ(receive_result(0), Lines{"to 1: result 0..1 [1, 2, 0]"});
}

}  // namespace
}  // namespace spantree
