#include "graph/update.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "graph/check.h"

namespace spantree {
namespace {

constexpr Link kLink = {LinkId(UINT64_MAX), SiteId(1), SiteId(2), Cost::FromKey(-5)};

std::optional<Link> GetUpdatedLink(std::optional<Link> link, const Update& update) {
  ApplyUpdate(update, link);
  return link;
}

TEST(UpdateTest, ConcatenatedEncodingsDecodeInOrder) {
  const std::vector<Update> updates = {Update::MakePut(kLink), Update::MakeDelete(LinkId(0)),
                                       Update::MakeReprice(LinkId(7), Cost::FromKey(INT64_MIN))};
  const std::string encoded =
      EncodeUpdates(std::span(updates).first(1)) + EncodeUpdates(std::span(updates).subspan(1));
  EXPECT_EQ(encoded.size(), 33 + 9 + 17);
  EXPECT_EQ(DecodeUpdates(encoded), updates);
}

TEST(UpdateTest, EncodingOfDeletesHasLittleSpareCapacity) {
  const std::string encoded = EncodeUpdates(std::vector(1000, Update::MakeDelete(LinkId(1))));
  EXPECT_LT(encoded.capacity(), encoded.size() + 64);
}

TEST(UpdateTest, DecodingRejectsTruncatedInputAndUnknownOperation) {
  std::string encoded = EncodeUpdates(std::array{Update::MakePut(kLink)});
  for (size_t size = 1; size < encoded.size(); ++size) {
    EXPECT_THROW(DecodeUpdates(encoded.substr(0, size)), InvariantViolation) << "size=" << size;
  }
  encoded[0] = 3;
  EXPECT_THROW(DecodeUpdates(encoded), InvariantViolation);
}

TEST(UpdateTest, ValidationAcceptsOnlyCompleteUpdatesWithValidCosts) {
  const Cost max_cost = Cost::Parse("1e20");
  const Cost min_cost = Cost::Parse("-1e20");
  std::string encoded = EncodeUpdates(
      std::array{Update::MakeDelete(LinkId(INT64_MAX)), Update::MakeReprice(kLink.id, max_cost),
                 Update::MakePut({.cost = min_cost}), Update::MakeDelete(LinkId(INT64_MAX))});
  const std::vector<size_t> boundaries = {0, 9, 26, 59, 68};
  for (size_t size = 0; size <= encoded.size(); ++size) {
    const auto boundary = std::ranges::find(boundaries, size);
    if (boundary == boundaries.end()) {
      EXPECT_THROW(ValidateEncodedUpdates(encoded.substr(0, size)), InputError) << "size=" << size;
    } else {
      EXPECT_EQ(ValidateEncodedUpdates(encoded.substr(0, size)), boundary - boundaries.begin());
    }
  }
  for (const int64_t key : {max_cost.key() + 1, min_cost.key() - 1, INT64_MIN}) {
    const Cost cost = Cost::FromKey(key);
    for (const Update& update :
         {Update::MakeReprice(kLink.id, cost), Update::MakePut({.cost = cost})}) {
      EXPECT_THROW(ValidateEncodedUpdates(encoded + EncodeUpdates({&update, 1})), InputError);
    }
  }
  encoded[9] = 3;
  EXPECT_THROW(ValidateEncodedUpdates(encoded), InputError);
}

TEST(UpdateTest, OnlyPutCreatesLink) {
  EXPECT_EQ(GetUpdatedLink(std::nullopt, Update::MakePut(kLink)), kLink);
  EXPECT_EQ(GetUpdatedLink(std::nullopt, Update::MakeReprice(kLink.id, Cost())), std::nullopt);
  EXPECT_EQ(GetUpdatedLink(std::nullopt, Update::MakeDelete(kLink.id)), std::nullopt);
}

TEST(UpdateTest, ClassifiesNetEffect) {
  const auto classify = [](const Update& update) {
    return ClassifyChange(kLink, GetUpdatedLink(kLink, update));
  };
  EXPECT_EQ(classify(Update::MakePut(kLink)), Change::kNone);
  EXPECT_EQ(classify(Update::MakeDelete(kLink.id)), Change::kRemoved);
  EXPECT_EQ(classify(Update::MakeReprice(kLink.id, Cost::FromKey(-6))), Change::kCheaper);
  EXPECT_EQ(classify(Update::MakeReprice(kLink.id, Cost::FromKey(-4))), Change::kDearer);
  EXPECT_EQ(classify(Update::MakePut({kLink.id, kLink.site_b, kLink.site_a, kLink.cost})),
            Change::kNewSites);
  EXPECT_EQ(ClassifyChange(std::nullopt, kLink), Change::kNewSites);
  EXPECT_EQ(ClassifyChange(std::nullopt, std::nullopt), Change::kNone);
}

}  // namespace
}  // namespace spantree
