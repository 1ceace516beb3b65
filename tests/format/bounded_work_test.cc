// Inputs whose parsing must take about linear time. In quadratic time each takes minutes.
#include <utf8proc.h>

#include <random>

#include "format/csv_conversion.h"
#include "format/site_fields.h"
#include "format/unicode_text.h"

namespace spantree {
namespace {

std::string RepeatText(std::string_view text, size_t count) {
  std::string result;
  while (count-- > 0) result += text;
  return result;
}

TEST(BoundedWorkTest, OrdersALongRunOfCombiningMarks) {
  const std::string above = RepeatText("\u0301", 200'000);
  const std::string below = RepeatText("\u0316", 200'000);
  SiteResolver resolver;
  ASSERT_THROW(resolver.ResolveSite("site_a", "x" + above + below), InputError);
  EXPECT_TRUE(ConvertToNfc("x" + above + below) == "x" + below + above);
}

TEST(BoundedWorkTest, NormalizesLikeTheLibrary) {
  const std::vector<std::string> parts = {"a",      "e",      "\u0301", "\u0316", "\u0323",
                                          "\u0344", "\u1e69", "\u212b", "\u1100", "\u1161",
                                          "\u11a8", "\uac01", "\u0f73", "\u0958", "\U0001d160"};
  std::mt19937_64 random(1);
  for (int round = 0; round < 20'000; ++round) {
    std::string text;
    for (uint64_t count = random() % 8; count > 0; --count) text += parts[random() % parts.size()];
    const std::unique_ptr<void, void (*)(void*)> expected(
        utf8proc_NFC(reinterpret_cast<const utf8proc_uint8_t*>(text.c_str())), std::free);
    ASSERT_EQ(ConvertToNfc(text), static_cast<const char*>(expected.get()));
  }
}

TEST(BoundedWorkTest, BoundsTheSearchForTheHeader) {
  const std::string header = "from,to,cost\n5,6,1\n";
  ASSERT_THAT(ConvertCsv(RepeatText("x,", 20'000) + "\n" + header),
              IsErrorWith("more than 16384 fields"));
  const std::string wide_line = RepeatText("x,", 16'000) + "\n";
  EXPECT_EQ(ConvertCsv(RepeatText(wide_line, 8) + header), "1,5,6,1\n");
  EXPECT_THAT(ConvertCsv(RepeatText(wide_line, 9) + header), IsErrorWith("expected a header"));
  EXPECT_THAT(
      ConvertCsv(RepeatText(wide_line, 20), {.layout = {"cost=" + std::string(15'000, 'y')}}),
      IsErrorWith("expected a header"));
}

}  // namespace
}  // namespace spantree
