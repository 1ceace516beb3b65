#include "cluster/member/published_view.h"

#include <gtest/gtest.h>

#include "forest/epoch.h"
#include "forest/forest.h"

namespace spantree {
namespace {

class PublishedViewTest : public testing::Test {
 protected:
  static constexpr TimePoint kNow{std::chrono::seconds(10)};

  // Publishes version 1, with its path index.
  PublishedViewTest() {
    published.SetResetCount(witness.reset_count());
    published.AddLease({Version(0), kNow + Duration(1)}, kNow);
    PublishView();
  }

  bool PublishView() {
    return published.SetReplica({.view = forest->GetView(),
                                 .start_bounds = std::make_shared<LogBounds>(),
                                 .can_answer_reads = true});
  }
  // Publishes version 2, without its path index.
  bool PublishDeletion() {
    const ForestView& view = *forest->GetView();
    const std::array updates = {Update::MakeDelete(LinkId(1))};
    forest->ApplyDelta(PlanDelta(view, FindCuts(view, updates), {}), Version(2));
    return PublishView();
  }
  std::optional<Version> FindVersion(Query query, uint64_t min_version, TimePoint now = kNow) {
    const auto view = published.FindReadyView({&query, 1}, Version(min_version), now);
    return view ? std::optional(view->GetVersion()) : std::nullopt;
  }

  Witness witness{{}, /*is_confirmed=*/true};
  PublishedView published{witness};
  std::unique_ptr<Forest> forest = Forest::Build(
      {{LinkId(1), SiteId(1), SiteId(2), Cost()}, {LinkId(2), SiteId(2), SiteId(3), Cost()}},
      Epoch(1), Version(1));
};

TEST_F(PublishedViewTest, PathQueryUsesTheNewestIndexedViewThatSatisfiesIt) {
  PublishDeletion();
  EXPECT_EQ(FindVersion(TotalQuery{}, 1), Version(2));
  EXPECT_EQ(FindVersion(PathMaxQuery{}, 1), Version(1));
  EXPECT_EQ(FindVersion(PathMaxQuery{}, 2), std::nullopt);
  forest->GetView()->GetIndexedTree();
  EXPECT_EQ(FindVersion(PathMaxQuery{}, 1), Version(2));
}

TEST_F(PublishedViewTest, OlderViewNeedsItsOwnLease) {
  PublishDeletion();
  published.AddLease({Version(2), kNow + Duration(2)}, kNow);
  EXPECT_EQ(FindVersion(TotalQuery{}, 0, kNow + Duration(1)), Version(2));
  EXPECT_EQ(FindVersion(PathMaxQuery{}, 0, kNow + Duration(1)), std::nullopt);
}

TEST_F(PublishedViewTest, NotifiesOnceWhenTheRequestedVersionIsPublished) {
  EXPECT_FALSE(published.RequestNotification(Version(1)));
  EXPECT_TRUE(published.RequestNotification(Version(2)));
  EXPECT_FALSE(PublishView());
  EXPECT_TRUE(PublishDeletion());
  EXPECT_FALSE(PublishView());
}

TEST_F(PublishedViewTest, SnapshotAnswersWithoutALeaseUntilItsExpiryOrAnotherHistory) {
  const TimePoint expiry_time = kNow + std::chrono::seconds(5);
  PublishedSnapshots snapshots{{{Version(1), {forest->GetView(), expiry_time}}}};
  published.SetSnapshots(snapshots);
  PublishDeletion();
  const auto find_view = [&](uint64_t version, TimePoint now) {
    return published.FindReadyView({}, ReadPoint::SelectSnapshot(Version(version)), now);
  };
  EXPECT_EQ(find_view(1, expiry_time - Duration(1))->GetVersion(), Version(1));
  EXPECT_EQ(find_view(1, expiry_time), nullptr);
  EXPECT_EQ(find_view(0, kNow), nullptr);
  EXPECT_EQ(find_view(2, kNow), nullptr);
  snapshots.reset_count = witness.reset_count() + 1;
  published.SetSnapshots(snapshots);
  EXPECT_EQ(published.GetSnapshot(Version(1), kNow).error().code, wire::SNAPSHOT_EXPIRED);
}

TEST_F(PublishedViewTest, FormerReplicaOffersASnapshotForCopiesButNotForLocalReads) {
  published.SetSnapshots({{{Version(1), {forest->GetView(), kNow + Duration(1)}}}});
  published.SetReplica({});
  EXPECT_EQ(published.FindReadyView({}, ReadPoint::SelectSnapshot(Version(1)), kNow), nullptr);
  EXPECT_TRUE(published.GetSnapshot(Version(1), kNow));
}

TEST_F(PublishedViewTest, RecordedViewIsFoundOnlyIfNoEarlierEpochCanHaveBeenSkipped) {
  published.SetRecordingStart(Version(1));
  for (const auto& [epoch, version] : {std::pair(2, 10), std::pair(4, 30)}) {
    forest = Forest::Build({}, Epoch(epoch), Version(version));
    PublishView();
  }
  const auto find_version = [&](uint64_t version) {
    const auto view = published.FindRecordedView(Version(version));
    return view ? std::optional(view->GetVersion().value) : std::nullopt;
  };
  EXPECT_EQ(find_version(0), std::nullopt);
  EXPECT_EQ(find_version(1), 1);
  EXPECT_EQ(find_version(5), 10);
  EXPECT_EQ(find_version(20), std::nullopt);
  EXPECT_EQ(find_version(30), 30);
  EXPECT_EQ(published.SetRecordingStart(std::nullopt).size(), 3);
  EXPECT_EQ(find_version(30), std::nullopt);
}

}  // namespace
}  // namespace spantree
