#include "workload/metro_graph.h"

#include <algorithm>
#include <array>
#include <cmath>

namespace spantree::workload {
namespace {

constexpr uint64_t kMeanCitySize = 5'000;
constexpr uint64_t kMinCityCount = 4;
constexpr double kLongHaulShare = 0.05;
constexpr double kCostUnitsPerDistance = 1e6;
constexpr uint64_t kCitySeedOffset = 0x1000'0000'0000;
constexpr uint64_t kPositionSeedOffset = 0x2000'0000'0000;

// (column, row) offsets. With their opposites, these are the 20 nearest cells.
constexpr std::array<std::pair<int, int>, kLinksPerSite> kDirections = {
    {{1, 0}, {0, 1}, {1, 1}, {-1, 1}, {2, 0}, {0, 2}, {2, 1}, {-2, 1}, {1, 2}, {-1, 2}}};

}  // namespace

MetroGraph::MetroGraph(uint64_t site_count, uint64_t seed)
    : SyntheticGraph(site_count, /*hub_degree=*/site_count / 20, seed) {
  const uint64_t city_count = std::max(kMinCityCount, site_count / kMeanCitySize);
  double weight_sum = 0;
  for (uint64_t rank = 1; rank <= city_count; ++rank) weight_sum += 1.0 / rank;

  const double country_width = 20 * std::sqrt(site_count);
  Random random(seed + kCitySeedOffset, 0);
  uint32_t first_site = 0;
  for (uint64_t rank = 1; rank <= city_count; ++rank) {
    const auto size = static_cast<uint32_t>(rank == city_count ? site_count - first_site
                                                               : site_count / weight_sum / rank);
    cities_.push_back({first_site,
                       size,
                       static_cast<uint32_t>(std::sqrt(size)),
                       random.DrawReal(0.5, 2),
                       {random.DrawReal(0, country_width), random.DrawReal(0, country_width)}});
    first_site += size;
  }
}

IndexedLink MetroGraph::DrawLink(uint64_t link_index, Random& random) const {
  const bool is_hub_link = IsHubLink(link_index);
  const uint64_t site_a = is_hub_link ? GetHubSite(link_index) : link_index / kLinksPerSite;
  const City& city_a = FindCity(site_a);
  const bool is_local = !is_hub_link && !random.DrawBool(kLongHaulShare);
  const uint64_t site_b = is_local ? GetNeighbour(city_a, site_a, link_index % kLinksPerSite)
                                   : random.DrawBelow(site_count());
  const Point a = GetPosition(city_a, site_a);
  const Point b = GetPosition(is_local ? city_a : FindCity(site_b), site_b);
  const double distance = ComputeDistance(a, b);
  const double terrain_factor = random.DrawReal(1, 1.5);
  return {site_a, site_b,
          1 + static_cast<int64_t>(distance * terrain_factor * kCostUnitsPerDistance)};
}

std::vector<IndexRange> MetroGraph::SelectRegion(uint64_t region_link_count) const {
  const Point centre =
      cities_[Random(seed() + kCitySeedOffset, 1).DrawBelow(cities_.size())].origin;
  std::vector<City> cities = cities_;
  std::ranges::stable_sort(cities, {},
                           [&](const City& city) { return ComputeDistance(centre, city.origin); });
  std::vector<IndexRange> ranges;
  for (auto city = cities.begin(); region_link_count > 0; ++city) {
    const uint64_t begin = city->first_site * kLinksPerSite;
    const uint64_t count = std::min(region_link_count, city->site_count * kLinksPerSite);
    ranges.push_back({begin, begin + count});
    region_link_count -= count;
  }
  return ranges;
}

double MetroGraph::ComputeDistance(Point a, Point b) {
  return std::sqrt((a.x - b.x) * (a.x - b.x) + (a.y - b.y) * (a.y - b.y));
}

const MetroGraph::City& MetroGraph::FindCity(uint64_t site) const {
  return *std::prev(std::ranges::upper_bound(cities_, site, {}, &City::first_site));
}

MetroGraph::Point MetroGraph::GetPosition(const City& city, uint64_t site) const {
  const auto cell = static_cast<uint32_t>(site - city.first_site);
  const uint32_t row = cell / city.column_count;
  const uint32_t column = cell % city.column_count;
  Random random(seed() + kPositionSeedOffset, site);
  return {city.origin.x + (column + random.DrawReal()) * city.cell_width,
          city.origin.y + (row + random.DrawReal()) * city.cell_width};
}

// A direction that leaves the grid is reflected, which yields some parallel links at the border.
uint64_t MetroGraph::GetNeighbour(const City& city, uint64_t site, uint64_t direction) {
  auto [column_offset, row_offset] = kDirections[direction];
  const auto cell = static_cast<uint32_t>(site - city.first_site);
  const int64_t column_count = city.column_count;
  const int64_t column = int64_t{cell % city.column_count} + column_offset;
  if (column < 0 || column >= column_count) column_offset = -column_offset;
  const int64_t neighbour_cell = cell + row_offset * column_count + column_offset;
  if (neighbour_cell < city.site_count) return city.first_site + neighbour_cell;
  return site - std::max(row_offset, 1) * column_count + column_offset;
}

}  // namespace spantree::workload
