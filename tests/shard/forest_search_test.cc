// Compares every certificate with a plain scan, on the fragments and splices of a real forest.
#include <gtest/gtest.h>

#include <future>

#include "forest/epoch.h"
#include "forest/forest.h"
#include "graph/small_tasks.h"
#include "shard/changing_graph.h"
#include "shard/link_store.h"

namespace spantree {
namespace {

// A store whose jobs run on other threads, across several epochs.
class Replica {
 public:
  LinkStore& store() { return store_; }

  // Starts the first or the second compaction, or finishes it if it is running.
  void AdvanceJob(size_t job_index) {
    auto& [job, completion] = jobs_[job_index];
    if (job) {
      completion.get();
      std::exchange(job, std::nullopt)->finish();
      return;
    }
    job = job_index == 0 ? store_.StartCompaction() : store_.StartSecondCompaction();
    if (job) completion = std::async(std::launch::async, std::cref(job->run));
  }

 private:
  LinkStore store_;
  std::array<std::pair<std::optional<BackgroundJob>, std::future<void>>, 2> jobs_;
};

class ForestSearchTest : public testing::TestWithParam<std::tuple<GraphShape, uint64_t>> {
 protected:
  // The replicas 0 and 1 alternate as primary and standby, in SearchMode::kAutomatic.
  static constexpr size_t kIndexReplica = 2;
  static constexpr size_t kScanReplica = 3;

  void RunEpoch(const std::vector<Update>& updates, size_t primary_index) {
    const std::shared_ptr<const ForestView> view = forest.GetView();
    const EpochCuts cuts = FindCuts(*view, updates);
    const std::vector<CrossingLink> expected = graph.ApplyAndScan(updates, *view, cuts.fragments);
    const auto search_replica = [&](size_t index, SearchMode mode) {
      SearchResult result = replicas[index].store().Search(updates, cuts.fragments, mode);
      EXPECT_EQ(result.certificate, expected) << "replica=" << index;
      return result;
    };
    const SearchResult scanned = search_replica(kScanReplica, SearchMode::kFlatScan);
    // A scan reads at least the links up to the heaviest of its certificate.
    const auto has_used_index = [&](const SearchResult& result) {
      return 2 * result.examined_count < scanned.examined_count;
    };
    forced_index_count += has_used_index(search_replica(kIndexReplica, SearchMode::kIndex));
    const SearchResult result = search_replica(primary_index, SearchMode::kAutomatic);
    index_counts[primary_index] += has_used_index(result);
    rebuilding_count += replicas[primary_index].store().IsRebuilding();
    disconnection_count +=
        expected.size() + cuts.fragments.dearer_links.size() + 1 < cuts.fragments.count;
    if (HasFailure()) return;

    // The fork is searched while its store moves to the next epoch.
    auto fork_certificate = std::async(
        std::launch::async, [&, fork = replicas[graph.DrawBelow(replicas.size())].store().Fork()] {
          return fork->Search(updates, cuts.fragments).certificate;
        });
    Candidates candidates;
    AppendCopies(replicas[primary_index].store().LabelCertificate(result.certificate),
                 candidates.crossing);
    ClassifyLinks(*view, cuts, result.changed_links, candidates);
    const std::string delta = PlanDelta(*view, cuts, std::move(candidates));
    CommitEpoch(updates, forest.ApplyDelta(delta, view->GetVersion() + updates.size()).splice);
    EXPECT_EQ(fork_certificate.get(), expected);
  }

  void CommitEpoch(const std::vector<Update>& updates, const Splice& splice) {
    std::vector<SiteId> sites;
    for (const auto& [operation, link] : updates) {
      if (operation == Operation::kPut) sites.insert(sites.end(), {link.site_a, link.site_b});
    }
    const std::vector<TourPosition> labels = forest.GetView()->GetPositions(sites);
    const auto shared_splice = std::make_shared<const Splice>(splice);
    for (Replica& replica : replicas) {
      replica.store().ApplySplice(shared_splice);
      if (graph.DrawBelow(3) == 0) replica.AdvanceJob(graph.DrawBelow(2));
      replica.store().ApplyUpdates(updates, labels);
      if (graph.DrawBelow(3) == 0) replica.AdvanceJob(graph.DrawBelow(2));
    }
  }

  // Odd seeds divide even small loops among 3 threads.
  SmallTasks small_tasks{1 + std::get<1>(GetParam()) % 2 * 2, /*grain_size=*/64};
  ChangingGraph graph{std::get<0>(GetParam()), std::get<1>(GetParam())};
  Forest forest;
  std::array<Replica, 4> replicas;
  // The numbers of epochs that reached each case.
  std::array<size_t, 2> index_counts{};  // By primary.
  size_t forced_index_count = 0;
  size_t rebuilding_count = 0;
  size_t disconnection_count = 0;
};

// Each primary serves small epochs, then large ones that need scans, and then small ones again.
TEST_P(ForestSearchTest, EveryCertificateEqualsThatOfAPlainScan) {
  constexpr size_t kEpochsPerPrimary = 80;
  RunEpoch(graph.DrawInitialPuts(), 0);
  for (size_t epoch = 0; epoch < 2 * kEpochsPerPrimary && !HasFailure(); ++epoch) {
    SCOPED_TRACE(testing::Message() << "epoch=" << epoch);
    const bool is_large = epoch % kEpochsPerPrimary / 4 == 10;
    const size_t update_count = is_large ? 3000 : 1 + graph.DrawBelow(4 << graph.DrawBelow(6));
    RunEpoch(graph.DrawUpdates(*forest.GetView(), update_count), epoch / kEpochsPerPrimary);
  }
  EXPECT_GT(index_counts[0], 0);
  EXPECT_GT(index_counts[1], 0);
  EXPECT_GT(forced_index_count, 20);
  EXPECT_GT(rebuilding_count, 0);
  EXPECT_GT(disconnection_count, 20);
}

INSTANTIATE_TEST_SUITE_P(ShapesAndSeeds, ForestSearchTest,
                         testing::Combine(testing::Values(GraphShape::kLocal, GraphShape::kRandom,
                                                          GraphShape::kHubs, GraphShape::kTies,
                                                          GraphShape::kPriceRegions),
                                          testing::Range<uint64_t>(0, 2)));

}  // namespace
}  // namespace spantree
