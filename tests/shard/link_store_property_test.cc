#include <gtest/gtest.h>

#include <future>
#include <set>

#include "graph/array_codec.h"
#include "graph/slot.h"
#include "shard/link_set.h"
#include "shard/link_store_model.h"

namespace spantree {
namespace {

enum class CompactionTiming : uint8_t { kImmediate, kRandomDelay, kNeverStarted, kNeverFinished };

struct Scenario {
  std::string name;
  ModelOptions model;
  size_t max_update_count;
  size_t max_boundary_count;
  size_t epoch_count;
  uint64_t seed_count;
};

std::vector<Link> SortById(std::vector<Link> links) {
  std::ranges::sort(links, {}, &Link::id);
  return links;
}

std::vector<Link> ReadSnapshot(const LinkSnapshot& snapshot, size_t links_per_block) {
  std::vector<Link> links;
  snapshot.WriteBlocks(links_per_block, [&](std::string_view block) {
    const std::vector<Link> block_links = DecodeArray<Link>(block);
    EXPECT_LE(block_links.size(), links_per_block);
    links.insert(links.end(), block_links.begin(), block_links.end());
  });
  return SortById(std::move(links));
}

// Runs random epochs on a store and on the model, and compares every result.
class RandomHistory {
 public:
  RandomHistory(const Scenario& scenario, CompactionTiming timing, uint64_t seed)
      : scenario_(scenario), timing_(timing), model_(scenario.model, seed) {
    model_.ApplyUpdates(model_.MakeUpdates(model_.DrawBelow(scenario.model.link_id_count), 100),
                        store_);
  }

  void RunEpoch() {
    std::vector<Update> updates;
    do {  // All attempts but the last are abandoned.
      updates = model_.MakeUpdates(model_.DrawSize(scenario_.max_update_count));
      CompareSearch(updates);
    } while (model_.DrawBelow(4) == 0);
    AdvanceCompaction();
    model_.ApplyRandomSplice(model_.DrawSize(scenario_.max_boundary_count), store_);
    AdvanceCompaction();
    model_.ApplyUpdates(updates, store_);
    AdvanceCompaction();
    if (model_.DrawBelow(10) == 0) ReplaceSnapshot();
  }

  // Checks that the previous snapshots still have the links and labels of their own epoch.
  void ReplaceSnapshot() {
    if (snapshot_) {
      EXPECT_EQ(ReadSnapshot(*snapshot_, 1 + model_.DrawSize(1000)), snapshot_links_);
    }
    snapshot_ = store_.TakeSnapshot();
    snapshot_links_ = model_.GetLinks();
    EXPECT_EQ(store_.GetLinkCount(), snapshot_links_.size());

    if (check_search_snapshot_) check_search_snapshot_();
    const std::vector<Update> updates =
        model_.MakeUpdates(model_.DrawSize(scenario_.max_update_count));
    const Fragments fragments = model_.MakeFragments(model_.DrawSize(scenario_.max_boundary_count));
    check_search_snapshot_ = [updates, fragments, fork = std::shared_ptr(store_.Fork()),
                              expected = model_.Search(updates, fragments).certificate] {
      EXPECT_EQ(fork->Search(updates, fragments).certificate, expected);
    };
    CheckLinkSet(updates);
  }

  // Applies `updates` to a LinkSet, and reads the links of all sites or of some, page by page.
  void CheckLinkSet(std::span<const Update> updates) {
    std::map<LinkId, std::optional<Link>> graph;
    for (const Link& link : model_.GetLinks()) graph[link.id] = link;
    for (const Update& update : updates) ApplyUpdate(update, graph[update.link.id]);
    LinkSet link_set(store_.tiers());
    link_set.ApplyUpdates(updates);

    const bool selects_sites = model_.DrawBelow(2) == 0;
    std::set<SiteId> sites;
    for (const auto& [id, link] : graph) {
      if (link && (!selects_sites || model_.DrawBelow(20) == 0)) sites.insert(link->site_a);
    }
    if (selects_sites) link_set.SelectSites({sites.begin(), sites.end()});
    std::vector<Link> expected;
    for (const auto& [id, link] : graph) {
      if (!link) continue;
      if (sites.contains(link->site_a) || sites.contains(link->site_b)) expected.push_back(*link);
    }
    std::ranges::sort(expected, IsLighter);

    const size_t page_size = 1 + model_.DrawSize(1000);
    std::vector<Link> links;
    for (LinkKey last_key{Cost::FromKey(INT64_MIN), {}};; last_key = GetKey(links.back())) {
      const std::vector<Link> page = link_set.ReadLinks(last_key, page_size);
      links.insert(links.end(), page.begin(), page.end());
      if (page.size() < page_size) break;
    }
    EXPECT_EQ(links, expected);
    EXPECT_EQ(link_set.CountLinks(), expected.size());
  }

  // An idle store must stop asking for compaction.
  void FinishAllCompactions() {
    for (size_t job_count = 0; const auto job = store_.StartCompaction(); ++job_count) {
      ASSERT_LT(job_count, 4);
      job->run();
      job->finish();
    }
  }

  size_t compaction_count() const { return compaction_count_; }
  size_t certificate_link_count() const { return certificate_link_count_; }

 private:
  void CompareSearch(const std::vector<Update>& updates) {
    const Fragments fragments = model_.MakeFragments(model_.DrawSize(scenario_.max_boundary_count));
    const SearchResult expected = model_.Search(updates, fragments);
    certificate_link_count_ += expected.certificate.size();
    for (const auto mode : {SearchMode::kAutomatic, SearchMode::kFlatScan, SearchMode::kIndex}) {
      const SearchResult actual = store_.Search(updates, fragments, mode);
      EXPECT_EQ(actual.certificate, expected.certificate) << "mode=" << static_cast<int>(mode);
      EXPECT_EQ(SortById(actual.changed_links), expected.changed_links);
    }
    std::vector<LabelledLink> expected_labels;
    expected_labels.reserve(expected.certificate.size());
    for (const auto& [link, fragment_a, fragment_b] : expected.certificate) {
      expected_labels.push_back({GetKey(link),
                                 {model_.GetPosition(link.site_a), model_.GetPosition(link.site_b)},
                                 HashSites(link.site_a, link.site_b)});
    }
    EXPECT_EQ(store_.LabelCertificate(expected.certificate), expected_labels);
  }

  void AdvanceCompaction() {
    if (timing_ == CompactionTiming::kNeverStarted) return;
    if (auto job = store_.StartCompaction()) {
      ASSERT_FALSE(job_);
      job_ = std::move(job);
      const bool is_concurrent = timing_ == CompactionTiming::kRandomDelay;
      job_result_ =
          std::async(is_concurrent ? std::launch::async : std::launch::deferred, job_->run);
    }
    if (!job_ || timing_ == CompactionTiming::kNeverFinished) return;
    if (timing_ == CompactionTiming::kRandomDelay && model_.DrawBelow(20) != 0) return;
    job_result_.get();
    std::exchange(job_, std::nullopt)->finish();
    ++compaction_count_;
  }

  const Scenario& scenario_;
  CompactionTiming timing_;
  LinkStoreModel model_;
  std::optional<BackgroundJob> job_;
  std::future<void> job_result_;
  std::shared_ptr<const LinkSnapshot> snapshot_;
  std::vector<Link> snapshot_links_;
  std::function<void()> check_search_snapshot_;
  size_t compaction_count_ = 0;
  size_t certificate_link_count_ = 0;
  LinkStore store_;  // Last, so that a running job outlives it.
};

class LinkStorePropertyTest
    : public testing::TestWithParam<std::tuple<Scenario, CompactionTiming>> {};

TEST_P(LinkStorePropertyTest, MatchesModel) {
  const auto& [scenario, timing] = GetParam();
  size_t compaction_count = 0;
  size_t certificate_link_count = 0;
  for (uint64_t seed = 0; seed < scenario.seed_count; ++seed) {
    RandomHistory history(scenario, timing, seed);
    for (size_t epoch = 0; epoch < scenario.epoch_count; ++epoch) {
      history.RunEpoch();
      ASSERT_FALSE(HasFailure()) << "seed=" << seed << " epoch=" << epoch;
    }
    history.FinishAllCompactions();
    history.ReplaceSnapshot();
    compaction_count += history.compaction_count();
    certificate_link_count += history.certificate_link_count();
  }
  EXPECT_GT(certificate_link_count, 0);
  EXPECT_EQ(compaction_count > 0,
            timing == CompactionTiming::kImmediate || timing == CompactionTiming::kRandomDelay);
}

std::string GetTestName(const testing::TestParamInfo<LinkStorePropertyTest::ParamType>& info) {
  constexpr std::array kTimingNames = {"Immediate", "RandomDelay", "NeverStarted", "NeverFinished"};
  const auto& [scenario, timing] = info.param;
  return scenario.name + kTimingNames[static_cast<size_t>(timing)];
}

INSTANTIATE_TEST_SUITE_P(
    Scenarios, LinkStorePropertyTest,
    testing::Combine(
        testing::Values(Scenario{"Tiny", {5, 16, 8, 3}, 6, 6, 100, 100},
                        Scenario{"TiedCosts", {60, 181, 400, 2}, 100, 30, 100, 20},
                        Scenario{"Sparse", {5000, 15001, 2000, 1000}, 200, 400, 100, 4},
                        Scenario{"HighPositions", {300, UINT32_MAX, 1000, 50}, 100, 40, 100, 4},
                        Scenario{"Large", {4000, 100000, 30000, 1 << 30}, 20000, 8000, 40, 1}),
        testing::Values(CompactionTiming::kImmediate, CompactionTiming::kRandomDelay,
                        CompactionTiming::kNeverStarted, CompactionTiming::kNeverFinished)),
    GetTestName);

}  // namespace
}  // namespace spantree
