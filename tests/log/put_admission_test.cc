#include "log/put_admission.h"

#include <gmock/gmock.h>

namespace spantree {
namespace {

class PutAdmissionTest : public testing::Test {
 protected:
  void AppendRequest(uint32_t update_count, uint64_t put_count) {
    last.version = last.version + update_count;
    last.update_count = update_count;
    admission.RecordRequest(last, MakeCounts(update_count, put_count));
  }

  // The updates are divided equally among the slots.
  UpdateCounts MakeCounts(uint64_t update_count, uint64_t put_count) const {
    return {update_count, put_count, /*delete_count=*/0, update_count / limit.slot_count,
            put_count / limit.slot_count};
  }

  std::optional<wire::ErrorCode> GetRefusal(uint64_t put_count, Version gap_end = {}) const {
    const std::optional<Error> error =
        admission.CheckPuts(MakeCounts(put_count, put_count), last, gap_end);
    return error ? std::optional(error->code) : std::nullopt;
  }

  PutLimit limit;
  PutAdmission admission{limit};
  LogHeader last;
};

TEST_F(PutAdmissionTest, RequestMustFitWithThePendingPuts) {
  limit.budgets = {{Version(0), 100}};
  EXPECT_EQ(GetRefusal(100), std::nullopt);
  ASSERT_EQ(GetRefusal(101), wire::MEMORY_FULL);
  EXPECT_THAT(admission.CheckPuts(MakeCounts(101, 101), last, {}).value_or(Error{}).message,
              testing::HasSubstr("send smaller requests"));
  AppendRequest(500, 40);
  EXPECT_EQ(GetRefusal(60), std::nullopt);
  EXPECT_EQ(GetRefusal(61), wire::OVERLOADED);
  EXPECT_EQ(GetRefusal(141), wire::MEMORY_FULL);
  limit.budgets[0].is_serving = false;
  EXPECT_EQ(GetRefusal(141), wire::OVERLOADED);
  limit.budgets[0].is_serving = true;
  limit.budgets[0].is_losing_replica = true;
  EXPECT_EQ(GetRefusal(141), wire::OVERLOADED);
  limit.budgets[0].byte_count = 0;
  EXPECT_EQ(GetRefusal(0), std::nullopt);
}

TEST_F(PutAdmissionTest, EachRefusalNamesTheLimitingNode) {
  const auto get_message = [&](uint64_t put_count) {
    return admission.CheckPuts(MakeCounts(put_count, put_count), last, {})
        .value_or(Error{})
        .message;
  };
  limit.budgets = {{Version(0), 1000, /*node=*/3}, {Version(0), 100, /*node=*/7}};
  AppendRequest(40, 40);
  EXPECT_THAT(get_message(61), testing::HasSubstr("node 7 until it has applied the 40 earlier"));
  EXPECT_THAT(get_message(141), testing::HasSubstr("node 7 has the memory for 100"));
  limit.budgets[1].is_serving = false;
  EXPECT_THAT(get_message(141), testing::HasSubstr("node 7 lags or does not report"));
  limit = {.fallback_budgets = {{.byte_count = 100, .node = 5}}};
  EXPECT_THAT(get_message(61), testing::HasSubstr("node 5 until"));
}

TEST_F(PutAdmissionTest, RequestMustFitIntoOneEpochOfEachNode) {
  const auto add_budget = [&](NodeId node, uint64_t max_count) {
    const auto has_memory_for = [=](const UpdateCounts& request, const UpdateCounts& pending) {
      return request.update_count + pending.put_count <= max_count;
    };
    limit.epoch_budgets.push_back({node, Version(0), has_memory_for});
  };
  const auto check_size = [&](uint64_t update_count, uint64_t put_count) {
    return admission.CheckRequestSize(MakeCounts(update_count, put_count), last, {})
        .value_or(Error{});
  };
  const wire::ErrorCode no_error = Error{}.code;
  add_budget(/*node=*/3, 300'000);
  add_budget(/*node=*/7, 200'000);
  EXPECT_EQ(check_size(200'000, 0).code, no_error);
  EXPECT_EQ(check_size(200'001, 0).code, wire::MEMORY_FULL);
  // A put can move a tree link.
  EXPECT_THAT(check_size(400'000, 400'000).message,
              testing::HasSubstr("node 7 has the memory for 200000 at once"));

  AppendRequest(150'000, 150'000);
  EXPECT_EQ(check_size(100'000, 0).code, no_error);
  EXPECT_EQ(check_size(100'001, 0).code, wire::OVERLOADED);

  add_budget(/*node=*/9, 50'000);
  EXPECT_EQ(check_size(50'001, 50'001).code, wire::MEMORY_FULL);
  EXPECT_EQ(check_size(50'001, 50'000).code, wire::MEMORY_FULL);
  limit.epoch_budgets.back().accounted_version.reset();
  EXPECT_EQ(check_size(100'000, 0).code, no_error);
}

TEST_F(PutAdmissionTest, EachBudgetCountsThePutsAfterItsOwnVersion) {
  AppendRequest(100, 10);
  AppendRequest(100, 20);
  limit.budgets = {{Version(0), 100}, {Version(100), 95}};
  EXPECT_EQ(GetRefusal(70), std::nullopt);
  EXPECT_EQ(GetRefusal(71), wire::OVERLOADED);
  limit.budgets[1].byte_count = 50;
  EXPECT_EQ(GetRefusal(30), std::nullopt);
  EXPECT_EQ(GetRefusal(31), wire::OVERLOADED);
}

TEST_F(PutAdmissionTest, UpdatesOfEarlierTermsCountAsPuts) {
  last.version = Version(80);
  last.epoch_version = Version(50);
  limit.fallback_budgets = {{.byte_count = 100}};
  AppendRequest(100, 0);
  EXPECT_EQ(GetRefusal(70), std::nullopt);
  EXPECT_EQ(GetRefusal(71), wire::OVERLOADED);
}

TEST_F(PutAdmissionTest, PutsAreChargedByTheSlotThatGetsTheMost) {
  limit.slot_count = 10;
  limit.budgets = {{.byte_count = 100, .compute_bytes = &UpdateCounts::slot_put_count}};
  limit.bulk_run_budgets = limit.budgets;
  AppendRequest(500, 500);
  EXPECT_EQ(GetRefusal(500), std::nullopt);
  EXPECT_EQ(GetRefusal(510), wire::OVERLOADED);
  EXPECT_FALSE(admission.CheckPuts(UpdateCounts::MakeWorstCase(50), last, {}));
  EXPECT_TRUE(admission.CheckPuts(UpdateCounts::MakeWorstCase(51), last, {}));
  EXPECT_TRUE(admission.HasMemoryForBulkRun(last));

  last.version = last.version + 50;
  admission.RecordRequest(last, UpdateCounts::MakeWorstCase(50));
  EXPECT_EQ(GetRefusal(10), wire::OVERLOADED);
  EXPECT_FALSE(admission.HasMemoryForBulkRun(last));
}

TEST_F(PutAdmissionTest, CountsBySlotEndWithTheSlotCount) {
  limit.slot_count = 10;
  limit.budgets = {{.byte_count = 600, .compute_bytes = &UpdateCounts::slot_put_count}};
  AppendRequest(500, 500);
  limit.slot_count = 2;
  EXPECT_EQ(GetRefusal(202), wire::OVERLOADED);
  AppendRequest(100, 100);
  EXPECT_EQ(GetRefusal(100), std::nullopt);
  EXPECT_EQ(GetRefusal(102), wire::OVERLOADED);
}

TEST_F(PutAdmissionTest, VersionGapIsNoBacklog) {
  last.version = Version(1'000'000);
  limit = {{{Version(0), 10}}, /*is_complete=*/true, /*fallback_budgets=*/{{.byte_count = 100}}};
  EXPECT_EQ(GetRefusal(100, last.version), std::nullopt);
  EXPECT_EQ(GetRefusal(101, last.version), wire::OVERLOADED);
}

}  // namespace
}  // namespace spantree
