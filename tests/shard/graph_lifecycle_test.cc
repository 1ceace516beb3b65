// A graph that grows, splits into components, is emptied and grows again, with default task sizes,
// late background jobs and forks that outlive them. The forest is compared with Kruskal's
// algorithm.
#include <gtest/gtest.h>

#include <future>
#include <random>

#include "forest/epoch.h"
#include "forest/forest.h"
#include "graph/small_tasks.h"
#include "shard/link_store.h"

namespace spantree {
namespace {

// With this many links, the base has three parts.
constexpr uint64_t kLinkCount = 72'000;
constexpr uint64_t kSiteCount = kLinkCount / 6;
constexpr uint64_t kSiteIdCount = 3 * kSiteCount;  // The rest is for new sites.

// A store whose jobs start, run and finish in different epochs.
class DelayedReplica {
 public:
  LinkStore& store() { return store_; }

  void AdvanceJob(size_t job_index) {
    auto& [job, completion] = jobs_[job_index];
    if (!job) {
      job = job_index == 0 ? store_.StartCompaction() : store_.StartSecondCompaction();
    } else if (!completion.valid()) {
      completion = std::async(std::launch::async, std::cref(job->run));
    } else {
      completion.get();
      std::exchange(job, std::nullopt)->finish();
    }
  }

 private:
  LinkStore store_;
  std::array<std::pair<std::optional<BackgroundJob>, std::future<void>>, 2> jobs_;
};

class GraphLifecycleTest : public testing::TestWithParam<uint64_t> {
 protected:
  uint64_t DrawBelow(uint64_t limit) { return random() % limit; }

  // The seed selects the shapes of the four quarters of the sites.
  Link DrawLink(uint64_t id) {
    const uint64_t site_a = DrawBelow(kSiteCount);
    uint64_t site_b = DrawBelow(kSiteCount);
    auto cost_key = static_cast<int64_t>(DrawBelow(1 << 20)) - (1 << 19);
    switch ((4 * site_a / kSiteCount + GetParam()) % 6) {
      case 0:  // A band, with self-loops and parallel links.
        site_b = (site_a + DrawBelow(8)) % kSiteCount;
        break;
      case 1:  // Components of 40 sites, and few bridges.
        if (DrawBelow(300) != 0) site_b = site_a / 40 * 40 + DrawBelow(40);
        break;
      case 2:  // Hubs, with parallel links.
        if (DrawBelow(4) != 0) site_b = DrawBelow(2);
        break;
      case 3:  // Only link ids decide.
        cost_key = 0;
        break;
      case 4:  // Costs follow the sites.
        cost_key = static_cast<int64_t>(site_a + site_b);
        break;
      default:
        break;
    }
    return {LinkId(id), SiteId(site_a), SiteId(site_b), Cost::FromKey(cost_key)};
  }

  Update DrawUpdate(std::span<const Link> tree) {
    const uint64_t id = !tree.empty() && DrawBelow(4) != 0 ? tree[DrawBelow(tree.size())].id.value
                                                           : DrawBelow(kLinkCount);
    Link link = DrawLink(id);
    switch (DrawBelow(6)) {
      case 0:
        return Update::MakeDelete(link.id);
      case 1:
        link.site_b = SiteId(DrawBelow(kSiteIdCount));
        return Update::MakePut(link);
      case 2:
        return Update::MakePut(link);
      default:
        return Update::MakeReprice(link.id, link.cost);
    }
  }

  std::vector<Link> ReadTree() const {
    std::vector<Link> tree;
    for (std::optional<uint64_t> cursor = 0; cursor;) {
      cursor = forest.GetView()->ReadLinks(*cursor, kSiteIdCount, tree);
    }
    std::ranges::sort(tree, IsLighter);
    return tree;
  }

  std::vector<Link> ListLinks() const {
    std::vector<Link> sorted_links;
    for (const std::optional<Link>& link : links) {
      if (link) sorted_links.push_back(*link);
    }
    std::ranges::sort(sorted_links, IsLighter);
    return sorted_links;
  }

  void CompareWithKruskal() {
    UnionFind components(kSiteIdCount);
    std::vector<Link> expected;
    for (const Link& link : ListLinks()) {
      if (components.Unite(link.site_a.value, link.site_b.value)) expected.push_back(link);
    }
    EXPECT_TRUE(ReadTree() == expected) << "epoch=" << epoch_count;
  }

  void RunEpoch(const std::vector<Update>& updates) {
    if (HasFailure()) return;
    SCOPED_TRACE(testing::Message() << "epoch=" << ++epoch_count);
    const std::shared_ptr<const ForestView> view = forest.GetView();
    const EpochCuts cuts = FindCuts(*view, updates);
    if (DrawBelow(50) == 0) primary_index = DrawBelow(replicas.size());
    if (DrawBelow(30) == 0) job_periods[DrawBelow(replicas.size())] = 1 << DrawBelow(8) / 2 * 2;
    LinkStore& primary = replicas[primary_index].store();
    const SearchResult result = primary.Search(updates, cuts.fragments);
    rebuilding_count += primary.IsRebuilding();
    CompareForks(updates, cuts.fragments, result.certificate);
    if (HasFailure()) return;

    Candidates candidates;
    AppendCopies(primary.LabelCertificate(result.certificate), candidates.crossing);
    ClassifyLinks(*view, cuts, result.changed_links, candidates);
    const std::string delta = PlanDelta(*view, cuts, std::move(candidates));
    CommitEpoch(updates, forest.ApplyDelta(delta, view->GetVersion() + updates.size()).splice);
  }

  // A fork is searched at once, and another one after its store has moved on by several epochs.
  void CompareForks(const std::vector<Update>& updates, const Fragments& fragments,
                    const std::vector<CrossingLink>& expected) {
    const auto fork_replica = [&] { return replicas[DrawBelow(replicas.size())].store().Fork(); };
    const SearchMode mode = DrawBelow(4) == 0 ? SearchMode::kIndex : SearchMode::kAutomatic;
    EXPECT_TRUE(fork_replica()->Search(updates, fragments, mode).certificate == expected);
    if (DrawBelow(6) != 0) return;
    EXPECT_TRUE(!old_fork_matches.valid() || old_fork_matches.get());
    old_fork_matches = std::async(std::launch::deferred, [=, fork = fork_replica()] {
      return fork->Search(updates, fragments).certificate == expected &&
             fork->Search(updates, fragments, SearchMode::kFlatScan).certificate == expected;
    });
  }

  void CommitEpoch(const std::vector<Update>& updates, const Splice& splice) {
    std::vector<SiteId> sites;
    for (const Update& update : updates) {
      ApplyUpdate(update, links[update.link.id.value]);
      if (update.operation != Operation::kPut) continue;
      sites.insert(sites.end(), {update.link.site_a, update.link.site_b});
    }
    const std::vector<TourPosition> labels = forest.GetView()->GetPositions(sites);
    const auto shared_splice = std::make_shared<const Splice>(splice);
    for (size_t index = 0; index < replicas.size(); ++index) {
      replicas[index].store().ApplySplice(shared_splice);
      AdvanceJobs(index);
      replicas[index].store().ApplyUpdates(updates, labels);
      AdvanceJobs(index);
    }
  }

  void AdvanceJobs(size_t replica_index) {
    for (const size_t job_index : {0, 1}) {
      if (DrawBelow(job_periods[replica_index]) == 0) replicas[replica_index].AdvanceJob(job_index);
    }
  }

  void RunSmallEpochs(size_t count) {
    const std::vector<Link> tree = ReadTree();
    for (size_t epoch = 0; epoch < count; ++epoch) {
      std::vector<Update> updates(1 + DrawBelow(1 + (kSiteCount / 200 >> DrawBelow(5))));
      std::ranges::generate(updates, [&] { return DrawUpdate(tree); });
      RunEpoch(updates);
    }
  }

  // Divides `updates` into epochs of irregular sizes, with small epochs between them.
  void RunPhase(std::span<const Update> updates) {
    while (!updates.empty()) {
      const size_t count = std::min(updates.size(), 1 + DrawBelow(kLinkCount >> DrawBelow(5)));
      RunEpoch({updates.begin(), updates.begin() + count});
      updates = updates.subspan(count);
      if (!updates.empty()) RunSmallEpochs(DrawBelow(8));
    }
    CompareWithKruskal();
    RunSmallEpochs(40);
    CompareWithKruskal();
  }

  void PutMissingLinks() {
    std::vector<Update> puts;
    for (uint64_t id = 0; id < kLinkCount; ++id) {
      if (!links[id]) puts.push_back(Update::MakePut(DrawLink(id)));
    }
    RunPhase(puts);
  }

  // The deletes are in key order, so whole parts of the base lose their links.
  template <class IsDeleted>
  std::vector<Update> MakeDeletes(IsDeleted is_deleted) const {
    std::vector<Update> deletes;
    for (const Link& link : ListLinks()) {
      if (is_deleted(link)) deletes.push_back(Update::MakeDelete(link.id));
    }
    return deletes;
  }

  SmallTasks compute_threads{1 + GetParam() % 2 * 2, /*grain_size=*/SIZE_MAX};
  std::mt19937_64 random{GetParam()};
  std::vector<std::optional<Link>> links{kLinkCount};  // By id.
  Forest forest;
  std::array<DelayedReplica, 2> replicas;
  // By replica: the mean number of calls of AdvanceJobs for each stage of a job.
  std::array<uint64_t, 2> job_periods = {1, 4};
  size_t primary_index = 0;
  size_t epoch_count = 0;
  size_t rebuilding_count = 0;  // Of the epochs whose primary was rebuilding.
  std::future<bool> old_fork_matches;
};

TEST_P(GraphLifecycleTest, ForestEqualsThatOfKruskalsAlgorithm) {
  PutMissingLinks();
  RunPhase(MakeDeletes([](const Link& link) { return link.cost.key() < 0; }));
  PutMissingLinks();
  RunPhase(
      MakeDeletes([](const Link& link) { return link.site_a.value % 2 != link.site_b.value % 2; }));
  RunEpoch(MakeDeletes([](const Link&) { return true; }));
  EXPECT_TRUE(ReadTree().empty());
  RunSmallEpochs(20);
  PutMissingLinks();
  EXPECT_GT(rebuilding_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, GraphLifecycleTest, testing::Range<uint64_t>(0, 4));

}  // namespace
}  // namespace spantree
