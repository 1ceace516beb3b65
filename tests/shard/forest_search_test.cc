// Compares every certificate with a plain scan, on the fragments and splices of a real forest.
#include <gtest/gtest.h>

#include <boost/unordered/unordered_flat_map.hpp>
#include <future>

#include "forest/epoch.h"
#include "forest/forest.h"
#include "graph/slot.h"
#include "graph/small_tasks.h"
#include "shard/changing_graph.h"
#include "shard/link_store.h"
#include "workload/workload.h"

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

// The replicas of one slot. 0 and 1 alternate as primary and standby, in SearchMode::kAutomatic.
class CheckedSlot {
 public:
  CheckedSlot(ScannedLinks& links, uint64_t seed) : links_(links), random_(seed) {}

  void Search(std::vector<Update> updates, const ForestView& view, const EpochCuts& cuts,
              size_t primary_index, Candidates& candidates) {
    updates_ = std::move(updates);
    expected_ = links_.ApplyAndScan(updates_, view, cuts.fragments);
    const auto search_replica = [&](size_t index, SearchMode mode) {
      SearchResult result = replicas_[index].store().Search(updates_, cuts.fragments, mode);
      EXPECT_EQ(result.certificate, expected_) << "replica=" << index;
      return result;
    };
    const SearchResult scanned = search_replica(kScanReplica, SearchMode::kFlatScan);
    // A scan reads at least the links up to the heaviest of its certificate.
    const auto has_used_index = [&](const SearchResult& result) {
      return 2 * result.examined_count < scanned.examined_count;
    };
    forced_index_count += has_used_index(search_replica(kIndexReplica, SearchMode::kIndex));
    const SearchResult result = search_replica(primary_index, SearchMode::kAutomatic);
    LinkStore& primary = replicas_[primary_index].store();
    index_counts[primary_index] += has_used_index(result);
    rebuilding_count += primary.IsRebuilding();
    any_rebuilding_count += std::ranges::any_of(
        replicas_, [](Replica& replica) { return replica.store().IsRebuilding(); });
    disconnection_count +=
        expected_.size() + cuts.fragments.dearer_links.size() + 1 < cuts.fragments.count;
    AppendCopies(primary.LabelCertificate(result.certificate), candidates.crossing);
    ClassifyLinks(view, cuts, result.changed_links, candidates);
  }

  // The fork is searched while its store moves to the next epoch.
  void Commit(const Fragments& fragments, const Splice& splice, const ForestView& next_view) {
    auto fork_certificate = std::async(
        std::launch::async, [&, fork = replicas_[random_() % replicas_.size()].store().Fork()] {
          return fork->Search(updates_, fragments).certificate;
        });
    std::vector<SiteId> sites;
    for (const auto& [operation, link] : updates_) {
      if (operation == Operation::kPut) sites.insert(sites.end(), {link.site_a, link.site_b});
    }
    const std::vector<TourPosition> labels = next_view.GetPositions(sites);
    const auto shared_splice = std::make_shared<const Splice>(splice);
    for (Replica& replica : replicas_) {
      replica.store().ApplySplice(shared_splice);
      if (random_() % 3 == 0) replica.AdvanceJob(random_() % 2);
      replica.store().ApplyUpdates(updates_, labels);
      if (random_() % 3 == 0) replica.AdvanceJob(random_() % 2);
    }
    EXPECT_EQ(fork_certificate.get(), expected_);
  }

  // The numbers of epochs that reached each case.
  std::array<size_t, 2> index_counts{};  // By primary.
  size_t forced_index_count = 0;
  size_t rebuilding_count = 0;  // Of the primary.
  size_t any_rebuilding_count = 0;
  size_t disconnection_count = 0;

 private:
  static constexpr size_t kIndexReplica = 2;
  static constexpr size_t kScanReplica = 3;

  ScannedLinks& links_;
  std::mt19937_64 random_;
  std::array<Replica, 4> replicas_;
  std::vector<Update> updates_;  // Of the current epoch.
  std::vector<CrossingLink> expected_;
};

// With two slots, the first has a ninth of the links. That is about one for each site, as in a
// large cluster, so many fragments have no link in it.
void RunEpoch(const std::vector<Update>& updates, size_t primary_index, Forest& forest,
              std::span<CheckedSlot> slots) {
  const std::shared_ptr<const ForestView> view = forest.GetView();
  const EpochCuts cuts = FindCuts(*view, updates);
  std::vector<std::vector<Update>> slot_updates(slots.size());
  for (const Update& update : updates) {
    (GetSlotIndex(update.link.id, 9) == 0 ? slot_updates.front() : slot_updates.back())
        .push_back(update);
  }
  Candidates candidates;
  for (size_t index = 0; index < slots.size(); ++index) {
    slots[index].Search(std::move(slot_updates[index]), *view, cuts, primary_index, candidates);
  }
  if (testing::Test::HasFailure()) return;
  const std::string delta = PlanDelta(*view, cuts, std::move(candidates));
  const Splice splice = forest.ApplyDelta(delta, view->GetVersion() + updates.size()).splice;
  for (CheckedSlot& slot : slots) slot.Commit(cuts.fragments, splice, *forest.GetView());
}

class ForestSearchTest : public testing::TestWithParam<std::tuple<GraphShape, uint64_t>> {
 protected:
  // Odd seeds divide even small loops among 3 threads.
  SmallTasks small_tasks{1 + std::get<1>(GetParam()) % 2 * 2, /*grain_size=*/64};
  ChangingGraph graph{std::get<0>(GetParam()), std::get<1>(GetParam())};
  Forest forest;
  CheckedSlot slot{graph.links(), std::get<1>(GetParam())};
};

// Each primary serves small epochs, then large ones that need scans, and then small ones again.
TEST_P(ForestSearchTest, EveryCertificateEqualsThatOfAPlainScan) {
  constexpr size_t kEpochsPerPrimary = 80;
  RunEpoch(graph.DrawInitialPuts(), 0, forest, {&slot, 1});
  for (size_t epoch = 0; epoch < 2 * kEpochsPerPrimary && !HasFailure(); ++epoch) {
    SCOPED_TRACE(testing::Message() << "epoch=" << epoch);
    const bool is_large = epoch % kEpochsPerPrimary / 4 == 10;
    const size_t update_count = is_large ? 3000 : 1 + graph.DrawBelow(4 << graph.DrawBelow(6));
    RunEpoch(graph.DrawUpdates(*forest.GetView(), update_count), epoch / kEpochsPerPrimary, forest,
             {&slot, 1});
  }
  EXPECT_GT(slot.index_counts[0], 0);
  EXPECT_GT(slot.index_counts[1], 0);
  EXPECT_GT(slot.forced_index_count, 20);
  EXPECT_GT(slot.rebuilding_count, 0);
  EXPECT_GT(slot.disconnection_count, 20);
}

INSTANTIATE_TEST_SUITE_P(ShapesAndSeeds, ForestSearchTest,
                         testing::Combine(testing::Values(GraphShape::kLocal, GraphShape::kRandom,
                                                          GraphShape::kHubs, GraphShape::kTies,
                                                          GraphShape::kPriceRegions),
                                          testing::Range<uint64_t>(0, 2)));

using workload::Topology;
using workload::WorkloadKind;

// The workloads that put dead links at the front of the index's lists, or light links between the
// intervals of one fragment.
class WorkloadSearchTest : public testing::TestWithParam<std::tuple<WorkloadKind, Topology>> {
 protected:
  static constexpr uint64_t kSiteCount = 10'000;

  WorkloadSearchTest() {
    for (uint64_t index = 0; index < graph.link_count(); ++index) {
      const workload::IndexedLink link = graph.GetIndexedLink(index);
      link_indexes.emplace(graph.GetLinkId(index), index);
      initial_puts.push_back(
          Update::MakePut({LinkId(index), SiteId(link.site_a), SiteId(link.site_b),
                           workload::MakeCost(link.cost_units)}));
    }
  }

  // With dense ids. These workloads put only links of the initial graph.
  std::vector<Update> DrawUpdates(size_t update_count) {
    std::vector<Update> updates(update_count);
    for (Update& update : updates) {
      update = stream->DrawUpdate();
      update.link.id = LinkId(link_indexes.at(update.link.id));
      if (update.operation == Operation::kPut) update = initial_puts[update.link.id.value];
    }
    return updates;
  }

  const uint64_t seed = static_cast<uint64_t>(std::get<1>(GetParam()));
  SmallTasks small_tasks{1 + seed % 2 * 2, /*grain_size=*/64};
  const workload::Workload workload{
      {std::get<0>(GetParam()), kSiteCount, seed, std::get<1>(GetParam()), /*thread_count=*/1}};
  const workload::SyntheticGraph& graph = workload.graph();
  const std::unique_ptr<workload::UpdateStream> stream = workload.CreateUpdateStream();
  boost::unordered_flat_map<LinkId, uint64_t> link_indexes;
  std::vector<Update> initial_puts;
  ScannedLinks sparse_links{kSiteCount, graph.link_count()};
  ScannedLinks dense_links{kSiteCount, graph.link_count()};
  Forest forest;
  std::array<CheckedSlot, 2> slots{{{sparse_links, seed}, {dense_links, seed + 1}}};
};

// The large epochs make the stores rebuild their indexes in a spliced tour.
TEST_P(WorkloadSearchTest, EveryCertificateEqualsThatOfAPlainScan) {
  constexpr size_t kEpochsPerPrimary = 40;
  RunEpoch(initial_puts, 0, forest, slots);
  for (size_t epoch = 0; epoch < 2 * kEpochsPerPrimary && !HasFailure(); ++epoch) {
    SCOPED_TRACE(testing::Message() << "epoch=" << epoch);
    const bool is_large = epoch % kEpochsPerPrimary / 3 == 7;
    RunEpoch(DrawUpdates(is_large ? kSiteCount * 3 / 4 : 4 << epoch % 7), epoch / kEpochsPerPrimary,
             forest, slots);
  }
  EXPECT_GT(slots[1].any_rebuilding_count, 0);
  EXPECT_GT(slots[1].forced_index_count, 0);
}

INSTANTIATE_TEST_SUITE_P(
    Workloads, WorkloadSearchTest,
    testing::Values(std::tuple(WorkloadKind::kCentralCuts, Topology::kMetro),
                    std::tuple(WorkloadKind::kCentralCuts, Topology::kHubs),
                    std::tuple(WorkloadKind::kTrunkCuts, Topology::kTowns),
                    std::tuple(WorkloadKind::kTrunkCuts, Topology::kSixtyFourRegions),
                    std::tuple(WorkloadKind::kBoundaryCuts, Topology::kTwoRegions),
                    std::tuple(WorkloadKind::kBoundaryCuts, Topology::kTies)));

}  // namespace
}  // namespace spantree
