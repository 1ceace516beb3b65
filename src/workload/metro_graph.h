// The metro topology. A city is a grid with one randomly displaced site per cell, so that a site's
// nearest neighbours are known without a spatial index. Cost is distance times a terrain factor.
//
// Sites are numbered by city, largest first, then by grid row. The links of site s have the
// indexes 10 s to 10 s + 9, so a range of link indexes is a geographic region.
#pragma once

#include <vector>

#include "workload/synthetic_graph.h"

namespace spantree::workload {

class MetroGraph : public SyntheticGraph {
 public:
  MetroGraph(uint64_t site_count, uint64_t seed);

  IndexedLink DrawLink(uint64_t link_index, Random& random) const override;
  // The cities that are nearest to one which the seed selects, and the first grid rows of the next.
  std::vector<IndexRange> SelectRegion(uint64_t region_link_count) const override;

 private:
  struct Point {
    double x = 0;
    double y = 0;
  };
  struct City {
    uint32_t first_site = 0;
    uint32_t site_count = 0;
    uint32_t column_count = 0;
    double cell_width = 0;
    Point origin;
  };

  static double ComputeDistance(Point a, Point b);
  const City& FindCity(uint64_t site) const;
  Point GetPosition(const City& city, uint64_t site) const;
  static uint64_t GetNeighbour(const City& city, uint64_t site, uint64_t direction);

  std::vector<City> cities_;
};

}  // namespace spantree::workload
