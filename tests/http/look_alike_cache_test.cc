#include "http/look_alike_cache.h"

#include <gmock/gmock.h>

#include "log/catalog.h"

namespace spantree {
namespace {

constexpr std::string_view kVariantLine = "St John\u2019s\n";

class LookAlikeCacheTest : public testing::Test {
 protected:
  // Returns nullopt if the cache needs another page.
  std::optional<std::string> AddPage(const wire::SiteIds& request, std::string_view stored_lines) {
    wire::CatalogReply page;
    FillSiteNamePage(stored_lines, request, page);
    fetched_byte_count += page.site_names().size();
    const SiteResolver::KeyedName name{SiteId(1), ComputeLookAlikeKey("St John's")};
    auto variants = cache.FindVariants(request, page, {&name, 1});
    return variants ? std::optional((*variants)[name.id]) : std::nullopt;
  }

  std::string FindVariant(std::string_view stored_lines) {
    for (int page_count = 0; page_count < 10; ++page_count) {
      if (const auto variant = AddPage(cache.MakePageRequest(), stored_lines)) return *variant;
    }
    return "too many pages";
  }

  LookAlikeCache cache;
  size_t fetched_byte_count = 0;
};

TEST_F(LookAlikeCacheTest, FetchesEachNameOnce) {
  std::string lines;
  EXPECT_EQ(FindVariant(lines), "");
  for (int index = 0; index < 100'000; ++index) lines += fmt::format("Site {}\n", index);
  EXPECT_EQ(FindVariant(lines), "");
  lines += kVariantLine;
  for (int call = 0; call < 2; ++call) EXPECT_EQ(FindVariant(lines), "St John\u2019s");
  EXPECT_EQ(fetched_byte_count, lines.size());
}

TEST_F(LookAlikeCacheTest, AcceptsOverlappingPagesInAnyOrder) {
  const wire::SiteIds request = cache.MakePageRequest();
  const std::string lines = "Aue\n" + std::string(kVariantLine);
  EXPECT_EQ(AddPage(request, "Aue\n"), "");
  EXPECT_EQ(AddPage(request, lines), "St John\u2019s");
  EXPECT_EQ(AddPage(request, "Aue\n"), "St John\u2019s");
  EXPECT_EQ(cache.MakePageRequest().known_byte_count(), lines.size());
}

TEST_F(LookAlikeCacheTest, ForgetsNamesThatAForcedRecoveryHasLost) {
  for (const char* recovered_lines : {"", "Aue\n", "Aue\nA longer name than the lost one\n"}) {
    EXPECT_EQ(FindVariant("Aue\n" + std::string(kVariantLine)), "St John\u2019s");
    EXPECT_EQ(FindVariant(recovered_lines), "");
  }
}

}  // namespace
}  // namespace spantree
