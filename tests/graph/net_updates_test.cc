#include "graph/net_updates.h"

#include <gmock/gmock.h>

#include <random>

namespace spantree {
namespace {

std::vector<Link> ReplayUpdates(std::span<const Update> updates) {
  std::map<LinkId, std::optional<Link>> states;
  for (const Update& update : updates) ApplyUpdate(update, states[update.link.id]);
  std::vector<Link> links;
  for (const auto& [id, link] : states) {
    if (link) links.push_back(*link);
  }
  return links;
}

TEST(NetUpdatesTest, GivesTheFinalLinksFromAnyIntermediateState) {
  for (uint64_t seed = 0; seed < 300; ++seed) {
    std::mt19937_64 random(seed);
    std::vector<Update> updates(40);
    for (Update& update : updates) {
      Link link;
      link.id = LinkId(random() % 8);
      link.site_a = SiteId(random());
      link.cost = Cost::FromKey(static_cast<int64_t>(random() % 1000));
      update = std::array{Update::MakePut(link), Update::MakeDelete(link.id),
                          Update::MakeReprice(link.id, link.cost)}[random() % 3];
    }
    const size_t first_index = random() % updates.size();
    const size_t applied_count = first_index + random() % (updates.size() - first_index + 1);
    NetUpdates net_updates;
    net_updates.AddUpdates(std::span(updates).subspan(first_index));
    std::vector<Link> links = ReplayUpdates(std::span(updates).first(applied_count));
    net_updates.FilterLinks(links);
    std::ranges::copy(net_updates.ListPutLinks(), std::back_inserter(links));
    ASSERT_THAT(links, testing::UnorderedElementsAreArray(ReplayUpdates(updates))) << seed;
  }
}

}  // namespace
}  // namespace spantree
