#include "log/packed_updates.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace spantree {
namespace {

constexpr size_t kPutCount = 2500;

std::vector<Update> DrawPuts(std::mt19937_64& random, int id_bits,
                             const std::function<Cost()>& draw_cost) {
  const auto draw_id = [&] { return random() >> (64 - id_bits); };
  std::vector<Update> puts(kPutCount);
  for (Update& put : puts) {
    put.link = {LinkId(draw_id()), SiteId(draw_id()), SiteId(draw_id()), draw_cost()};
  }
  return puts;
}

// Returns the payload's bytes per update.
double CheckRoundTrip(const std::vector<Update>& updates) {
  const std::string payload = PackUpdates(EncodeUpdates(updates));
  EXPECT_EQ(DecodePayload(payload), updates);
  EXPECT_EQ(UnpackUpdates(payload), EncodeUpdates(updates));
  const UpdateCounts counts = CountPayloadUpdates(payload, /*slot_count=*/5);
  EXPECT_EQ(counts.update_count, updates.size());
  EXPECT_EQ(counts.put_count, std::ranges::count(updates, Operation::kPut, &Update::operation));
  EXPECT_EQ(counts.delete_count,
            std::ranges::count(updates, Operation::kDelete, &Update::operation));
  std::array<uint64_t, 5> slot_update_counts{};
  for (const Update& update : updates) ++slot_update_counts[GetSlotIndex(update.link.id, 5)];
  EXPECT_EQ(counts.slot_update_count, std::ranges::max(slot_update_counts));
  return static_cast<double>(payload.size()) / static_cast<double>(updates.size());
}

TEST(PackedUpdatesTest, RestoresCostsOfAnySignAndScale) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    SCOPED_TRACE(seed);
    std::mt19937_64 random(seed);
    const int significand_bits = static_cast<int>(random() % 57);
    const int min_exponent = static_cast<int>(random() % 21) - 20;
    const int exponent_count = 1 + static_cast<int>(random() % (4 - min_exponent));
    const bool has_negative_costs = random() % 2 == 0;
    CheckRoundTrip(DrawPuts(random, 1 + static_cast<int>(random() % 64), [&] {
      const auto magnitude = static_cast<int64_t>(random() % (uint64_t{1} << significand_bits));
      return Cost::FromDecimal(has_negative_costs && random() % 2 == 0 ? -magnitude : magnitude,
                               min_exponent + static_cast<int>(random() % exponent_count));
    }));
  }
}

TEST(PackedUpdatesTest, ShortensAllOperations) {
  std::mt19937_64 random(1);
  const auto draw_price = [&] {
    return Cost::FromDecimal(static_cast<int64_t>(random() % 1'000'000), -2);
  };
  EXPECT_LT(CheckRoundTrip(DrawPuts(random, 21, draw_price)), 12.1);
  std::vector<Update> updates = DrawPuts(random, 64, draw_price);
  EXPECT_LT(CheckRoundTrip(updates), 27.1);

  for (Update& update : updates) {
    if (random() % 4 == 0) continue;
    update = random() % 3 == 0 ? Update::MakeDelete(update.link.id)
                               : Update::MakeReprice(update.link.id, update.link.cost);
  }
  EXPECT_LT(CheckRoundTrip(updates), 15);
  CheckRoundTrip(std::vector(kPutCount, Update::MakeDelete(LinkId(1))));
}

}  // namespace
}  // namespace spantree
