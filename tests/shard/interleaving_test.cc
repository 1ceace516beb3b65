// Splices, updates, searches and the two halves of background merges, in any order.
#include <gtest/gtest.h>

#include "shard/link_store_model.h"

namespace spantree {
namespace {

class InterleavingTest : public testing::TestWithParam<uint64_t> {};

// A store defers splices, and merges above its bottom tier in the background, only from about
// 50,000 links. The model is slow at that size, but a wrong label persists until it is compared.
TEST_P(InterleavingTest, LabelsMatchTheModel) {
  LinkStoreModel model(
      {.site_count = 4000, .tour_length = 100'000, .link_id_count = 1 << 22, .cost_count = 1000},
      GetParam());
  LinkStore store;
  model.ApplyUpdates(model.MakeUpdates(100'000, 100), store);
  std::optional<BackgroundJob> job;
  bool has_job_run = false;
  size_t upper_merge_count = 0;
  size_t max_piece_count = 0;
  for (int step = 0; step < 600; ++step) {
    if (step % 50 == 0) max_piece_count = model.DrawBelow(4) == 0 ? 30 : 3000;
    const uint64_t operation = model.DrawBelow(20);
    if (operation < 8) {
      model.ApplyRandomSplice(max_piece_count / 2 + model.DrawBelow(max_piece_count / 2), store);
    } else if (operation < 10) {
      model.ApplyUpdates(model.MakeUpdates(model.DrawBelow(2000)), store);
    } else if (operation < 12) {
      store.Search({}, model.MakeFragments(2 + model.DrawSize(300)));
    } else if (!job) {
      job = store.StartCompaction();
      upper_merge_count += job && !store.IsRebuilding() ? 1 : 0;
    } else if (!std::exchange(has_job_run, true)) {
      job->run();
    } else {
      has_job_run = false;
      std::exchange(job, std::nullopt)->finish();
    }
  }
  const Fragments fragments = model.MakeFragments(300);
  EXPECT_EQ(store.Search({}, fragments).certificate, model.Search({}, fragments).certificate);
  EXPECT_GT(upper_merge_count, 0);
}

// Both jobs advance independently, so each can finish first, also after a relabelling.
TEST_P(InterleavingTest, SecondCompactionMatchesTheModel) {
  LinkStoreModel model(
      {.site_count = 4000, .tour_length = 100'000, .link_id_count = 1 << 17, .cost_count = 1000},
      GetParam());
  LinkStore store;
  model.ApplyUpdates(model.MakeUpdates(60'000, 100), store);
  std::array<std::optional<BackgroundJob>, 2> jobs;
  size_t second_job_count = 0;
  const auto advance_job = [&](size_t index) {
    std::optional<BackgroundJob>& job = jobs[index];
    if (!job) {
      job = index == 0 ? store.StartCompaction() : store.StartSecondCompaction();
      second_job_count += job && index == 1 ? 1 : 0;
    } else if (job->run) {
      std::exchange(job->run, nullptr)();
    } else {
      std::exchange(job, std::nullopt)->finish();
    }
  };
  for (int step = 0; step < 400; ++step) {
    const uint64_t operation = model.DrawBelow(20);
    if (operation < 5) {
      model.ApplyRandomSplice(step / 100 % 2 == 0 ? 3000 : 30, store);
    } else if (operation < 11) {
      model.ApplyUpdates(model.MakeUpdates(8000, 80), store);
    } else if (operation < 13) {
      store.Search({}, model.MakeFragments(2 + model.DrawSize(300)));
    } else {
      advance_job(operation < 15 ? 0 : 1);
    }
  }
  const Fragments fragments = model.MakeFragments(3000);
  EXPECT_EQ(store.Search({}, fragments, SearchMode::kIndex).certificate,
            model.Search({}, fragments).certificate);
  EXPECT_EQ(store.GetLinkCount(), model.GetLinks().size());
  EXPECT_GT(second_job_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, InterleavingTest, testing::Range<uint64_t>(0, 6));

}  // namespace
}  // namespace spantree
