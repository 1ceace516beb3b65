// The oracle's disjoint sets of site indexes. They share no code with the service's union-find.
#pragma once

#include <algorithm>
#include <numeric>
#include <utility>

#include "graph/large_array.h"

namespace spantree::verify {

class SiteSets {
 public:
  explicit SiteSets(size_t site_count) : leaders_(site_count, Contents::kArbitrary) {
    std::iota(leaders_.begin(), leaders_.end(), 0);
  }

  uint32_t FindLeader(uint32_t site) {
    uint32_t leader = leaders_[site];
    while (leaders_[leader] != leader) leader = leaders_[leader];
    while (leaders_[site] != leader) site = std::exchange(leaders_[site], leader);
    return leader;
  }
  // A sufficient test for being in one set, without a branch. After CompressPaths it is exact.
  bool HaveSameLeader(uint32_t site_a, uint32_t site_b) const {
    return leaders_[site_a] == leaders_[site_b];
  }
  void CompressPaths() {
    for (uint32_t site = 0; site < leaders_.size(); ++site) FindLeader(site);
  }
  void PrefetchSite(uint32_t site) const { __builtin_prefetch(&leaders_[site]); }

  // Both arguments are leaders.
  void ReplaceLeader(uint32_t old_leader, uint32_t new_leader) {
    leaders_[old_leader] = new_leader;
  }
  // Returns false if the sites were in one set already.
  bool MergeSets(uint32_t site_a, uint32_t site_b) {
    const uint32_t leader_a = FindLeader(site_a);
    const uint32_t leader_b = FindLeader(site_b);
    ReplaceLeader(std::max(leader_a, leader_b), std::min(leader_a, leader_b));
    return leader_a != leader_b;
  }

 private:
  LargeArray<uint32_t> leaders_;
};

}  // namespace spantree::verify
