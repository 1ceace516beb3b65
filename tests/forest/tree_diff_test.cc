#include "forest/tree_diff.h"

#include <random>
#include <ranges>
#include <set>

#include "forest/forest_fixture.h"

namespace spantree {
namespace {

// Applies each part to `links`, which must have what it removes and lack what it adds.
void ApplyDiff(const ForestView& old_view, const ForestView& new_view, size_t link_count,
               std::set<std::tuple<LinkId, SiteId, SiteId, Cost>>& links) {
  const auto get_key = [](const Link& link) {
    return std::tuple(link.id, link.site_a, link.site_b, link.cost);
  };
  for (const Link& link : ReadSortedLinks(old_view, 100)) links.insert(get_key(link));
  for (std::optional<uint64_t> cursor = 0; cursor;) {
    TreeDiffPart part;
    cursor = ReadTreeDiff(old_view, new_view, *cursor, link_count, part);
    ASSERT_LT(part.CountLinks(), 3 * link_count);
    for (const Link& link : part.entered) ASSERT_TRUE(links.insert(get_key(link)).second);
    for (const Link& link : part.repriced) ASSERT_TRUE(links.insert(get_key(link)).second);
    for (const Link& link : part.left) ASSERT_EQ(links.erase(get_key(link)), 1);
    for (const Link& link : part.repriced_at_old_costs) ASSERT_EQ(links.erase(get_key(link)), 1);
  }
  for (const Link& link : ReadSortedLinks(new_view, 100)) ASSERT_EQ(links.erase(get_key(link)), 1);
}

TEST_F(ForestTest, DiffTurnsAnyViewIntoAnyOtherAcrossLayersAndRebuilds) {
  std::mt19937_64 random(1);
  std::vector<std::shared_ptr<const ForestView>> views = {forest->GetView()};
  for (int epoch = 0; epoch < 12; ++epoch) {
    std::map<LinkId, Update> updates;
    for (int count = 0; count < 60; ++count) {
      const Link link = MakeLink(random() % 300, random() % 150, random() % 150, random() % 20);
      const std::array choices = {Update::MakePut(link), Update::MakeDelete(link.id),
                                  Update::MakeReprice(link.id, link.cost)};
      updates[link.id] = choices[random() % (epoch < 3 ? 1 : 3)];
    }
    const auto values = updates | std::views::values;
    RunEpoch({values.begin(), values.end()});
    const auto view = forest->GetView();
    // As the copy of a snapshot has it.
    views.push_back(epoch % 4 < 3
                        ? view
                        : Forest::Build(model.tree(), Epoch(0), view->GetVersion())->GetView());
  }
  for (const auto& old_view : views) {
    for (const auto& new_view : views) {
      std::set<std::tuple<LinkId, SiteId, SiteId, Cost>> remaining_links;
      ApplyDiff(*old_view, *new_view, 1 + random() % 9, remaining_links);
      EXPECT_TRUE(remaining_links.empty());
    }
  }
}

}  // namespace
}  // namespace spantree
