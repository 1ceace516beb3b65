// A slot replica has followed a delta that lost against one with the same payload at a lower
// version. So its tour is a committed one, but its links are of a later version than that tour.
#include <gtest/gtest.h>

#include "cluster/epoch/shard_feed.h"
#include "cluster/query/catch_up.h"
#include "cluster/query/what_if_query.h"
#include "forest/forest.h"

namespace spantree {
namespace {

// Link i joins site i to site 0.
Update MakePut(uint64_t index) {
  return Update::MakePut({LinkId(index), SiteId(0), SiteId(index)});
}
Update MakeDelete(uint64_t index) { return Update::MakeDelete(LinkId(index)); }

class LabelTranslationTest : public testing::Test {
 protected:
  LabelTranslationTest() {
    CommitEpoch({MakePut(1), MakePut(2), MakePut(3)});
    // Neither these updates nor their first two change the tree.
    const std::vector updates = {MakeDelete(1), MakePut(1), MakeDelete(2),
                                 MakeDelete(3), MakePut(2), MakePut(3)};
    Forest loser(state_.view);
    loser.ApplyDelta(PlanEpoch(updates), state_.view->GetVersion() + updates.size());
    replica_view_ = loser.GetView();
    CommitEpoch({updates[0], updates[1]});
    EXPECT_EQ(replica_view_->GetTourHash(), state_.view->GetTourHash());
    labels_ = GetLabels(*replica_view_);
  }

  void CommitEpoch(const std::vector<Update>& updates) {
    const Version version = state_.view->GetVersion() + updates.size();
    state_.history.AddUpdates({state_.view->GetVersion(), version, EncodeUpdates(updates)});
    const AppliedDelta applied = forest_.ApplyDelta(PlanEpoch(updates), version);
    state_.view = forest_.GetView();
    state_.history.AddEpoch(*state_.view, EncodeEpoch(&applied.splice, applied.change));
    for (TourPosition& label : labels_) label = applied.splice.Translate(label);
  }

  bool AreTranslatedLabelsCorrect() const { return labels_ == GetLabels(*state_.view); }

  bool CanCellAdvanceReplica() const {
    wire::WorkRequest request;
    wire::WorkRequest::Slot& replica = *request.add_slots();
    replica.set_slot(kWholeHashSpace.value);
    replica.set_label_epoch(replica_view_->GetEpoch().value);
    replica.set_version(replica_view_->GetVersion().value);
    replica.set_tour_hash(replica_view_->GetTourHash());
    ShardFeed feed(state_);
    EXPECT_FALSE(feed.IsAhead(replica));
    const auto choose_task = [](const auto& /*replica*/) { return ShardFeed::Task::kAdvance; };
    return !feed.MakeOrder(request, nullptr, choose_task).reply.slots(0).must_reload();
  }

  bool CanQueryAdvanceSnapshot() const {
    // The second snapshot is at version 0, so the query retrieves every epoch.
    std::vector<wire::SlotReply::Replica> replicas(2);
    replicas[0].set_slot(kWholeHashSpace.value);
    wire::SnapshotState& snapshot = *replicas[0].mutable_snapshot();
    snapshot.set_epoch(replica_view_->GetEpoch().value);
    snapshot.set_version(replica_view_->GetVersion().value);
    snapshot.set_tour_hash(replica_view_->GetTourHash());
    const SnapshotContext context{
        state_.view, state_.history.committed_epochs(), {kWholeHashSpace}};
    const SlotTask task = context.CreateTaskForAllSlots(kWhatIfFunction, "");
    return !BuildTaskRequest(context, task, replicas, /*has_labels=*/true).targets().empty();
  }

 private:
  static std::vector<TourPosition> GetLabels(const ForestView& view) {
    const auto positions = view.GetPositions(std::array{SiteId(2), SiteId(3)});
    return {positions.begin(), positions.end()};
  }

  // No link of `updates` may be deleted after it is put.
  std::string PlanEpoch(const std::vector<Update>& updates) const {
    std::vector<Link> changed_links;
    for (const Update& update : updates) {
      if (update.operation == Operation::kPut) changed_links.push_back(update.link);
    }
    const EpochCuts cuts = FindCuts(*state_.view, updates);
    Candidates candidates;
    ClassifyLinks(*state_.view, cuts, changed_links, candidates);
    return PlanDelta(*state_.view, cuts, std::move(candidates));
  }

  Forest forest_;
  ForestState state_{forest_.GetView(), /*max_history_bytes=*/1 << 20};
  std::shared_ptr<const ForestView> replica_view_;
  std::vector<TourPosition> labels_;  // The replica's, after the splices of the later epochs.
};

TEST_F(LabelTranslationTest, ReplicaAdvancesIfTheNextEpochReachesItsVersion) {
  CommitEpoch({MakeDelete(2), MakeDelete(3), MakePut(2), MakePut(3)});
  CommitEpoch({MakeDelete(1)});
  EXPECT_TRUE(AreTranslatedLabelsCorrect());
  EXPECT_TRUE(CanCellAdvanceReplica());
  EXPECT_TRUE(CanQueryAdvanceSnapshot());
}

TEST_F(LabelTranslationTest, ReplicaReloadsIfAnEpochEndsBeforeItsVersion) {
  for (const Update& update : {MakeDelete(2), MakeDelete(3), MakePut(2), MakePut(3)}) {
    CommitEpoch({update});
  }
  EXPECT_FALSE(AreTranslatedLabelsCorrect());
  EXPECT_FALSE(CanCellAdvanceReplica());
  EXPECT_FALSE(CanQueryAdvanceSnapshot());
}

}  // namespace
}  // namespace spantree
