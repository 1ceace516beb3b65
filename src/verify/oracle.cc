#include "verify/oracle.h"

#include <malloc.h>

#include <algorithm>
#include <array>
#include <boost/sort/block_indirect_sort/block_indirect_sort.hpp>
#include <mutex>

#include "graph/check.h"
#include "graph/parallel_for.h"

namespace spantree::verify {

OracleTree::OracleTree(const SiteTable& sites, std::span<const LinkState> states,
                       size_t version_index)
    : sites_(sites),
      states_(states),
      sets_(sites.size()),
      merges_(sites.size(), Contents::kArbitrary) {
  SPANTREE_CHECK(states.size() <= UINT32_MAX, "state_count={}", states.size());
  std::ranges::fill(merges_, Merge());
  state_indexes_.reserve(sites.size());
  // The two filters have no branches, so that their cache misses overlap.
  std::array<uint32_t, 1024> block;
  for (size_t begin = 0; begin < states.size(); begin += block.size()) {
    size_t present_count = 0;
    for (size_t index = begin; index < std::min(begin + block.size(), states.size()); ++index) {
      const LinkState& state = states[index];
      block[present_count] = index;
      present_count += static_cast<size_t>(version_index - state.begin_index <
                                           state.end_index - state.begin_index);
    }
    size_t candidate_count = 0;
    for (const uint32_t index : std::span(block).first(present_count)) {
      block[candidate_count] = index;
      candidate_count +=
          static_cast<size_t>(!sets_.HaveSameLeader(states[index].site_a, states[index].site_b));
    }
    for (const uint32_t index : std::span(block).first(candidate_count)) OfferLink(index);
  }
}

void OracleTree::OfferLink(uint32_t state_index) {
  uint32_t larger = sets_.FindLeader(states_[state_index].site_a);
  uint32_t smaller = sets_.FindLeader(states_[state_index].site_b);
  if (larger == smaller) return;
  if (merges_[larger].site_count < merges_[smaller].site_count) std::swap(larger, smaller);
  sets_.ReplaceLeader(smaller, larger);
  merges_[smaller].parent = larger;
  merges_[smaller].link_rank = state_indexes_.size();
  merges_[larger].site_count += merges_[smaller].site_count;
  state_indexes_.push_back(state_index);
}

Link OracleTree::GetLink(size_t rank) const {
  const LinkState& link = states_[state_indexes_[rank]];
  return {link.key.id, sites_.GetSiteId(link.site_a), sites_.GetSiteId(link.site_b), link.key.cost};
}

std::vector<QueryResult> OracleTree::AnswerQueries(std::span<const Query> queries) const {
  boost::unordered_flat_map<uint64_t, bool, ClientIdHash> is_in_tree;
  for (const Query& query : queries) {
    if (const auto* in_tree = std::get_if<InTreeQuery>(&query)) {
      is_in_tree[in_tree->link_id.value] = false;
    }
  }
  for (const uint32_t index : state_indexes_) {
    const auto entry = is_in_tree.find(states_[index].key.id.value);
    if (entry != is_in_tree.end()) entry->second = true;
  }

  const TreeSummary summary = ComputeSummary();
  std::vector<QueryResult> results;
  for (const Query& query : queries) {
    if (const auto* in_tree = std::get_if<InTreeQuery>(&query)) {
      results.emplace_back(InTreeResult{is_in_tree.at(in_tree->link_id.value)});
    } else if (const auto* path_max = std::get_if<PathMaxQuery>(&query)) {
      results.emplace_back(FindPathMax(*path_max));
    } else {
      results.emplace_back(summary);
    }
  }
  return results;
}

bool OracleTree::HasLink(uint32_t site) const {
  return merges_[site].link_rank != kNoRank || merges_[site].site_count > 1;
}

TreeSummary OracleTree::ComputeSummary() const {
  TreeSummary summary{.link_count = link_count()};
  for (const uint32_t index : state_indexes_) summary.total_cost.Add(states_[index].key.cost);
  for (uint32_t site = 0; site < merges_.size(); ++site) {
    if (!HasLink(site)) continue;
    ++summary.site_count;
    if (merges_[site].link_rank == kNoRank) ++summary.component_count;
  }
  return summary;
}

PathMaxResult OracleTree::FindPathMax(const PathMaxQuery& query) const {
  std::optional<uint32_t> left = sites_.FindSite(query.site_a);
  std::optional<uint32_t> right = sites_.FindSite(query.site_b);
  if (!left || !right) return {};
  if (left == right) return {.connected = HasLink(*left)};
  uint32_t rank = kNoRank;
  while (left != right) {
    if (merges_[*left].link_rank > merges_[*right].link_rank) std::swap(left, right);
    rank = merges_[*left].link_rank;
    if (rank == kNoRank) return {};
    left = merges_[*left].parent;
  }
  return {true, GetLink(rank)};
}

Oracle::Oracle(History history, std::vector<Version> versions, size_t thread_count)
    : sites_(std::move(history.sites_)), versions_(std::move(versions)) {
  history.StoreInitialRows(versions_.front(), thread_count);
  // An upper bound. Pages are touched only as the buckets are released.
  states_.reserve(history.CountRecords());
  std::mutex mutex;
  // Without trimming, malloc keeps the pages of the released buckets.
  constexpr size_t kBucketsPerTrim = 64;
  RunInParallel(history.buckets_.size(), thread_count, [&](size_t index) {
    const std::vector<LinkState> states = ReplayBucket(std::move(history.buckets_[index]));
    const std::lock_guard lock(mutex);
    states_.insert(states_.end(), states.begin(), states.end());
    if (index % kBucketsPerTrim == 0) malloc_trim(0);
  });
  boost::sort::block_indirect_sort(
      states_.begin(), states_.end(),
      [](const LinkState& left, const LinkState& right) { return left.key < right.key; },
      thread_count);
  if (versions_.size() > 1) DropUnselectableStates();
}

// A state is in no tree if lighter links that hold at every version connect its sites.
void Oracle::DropUnselectableStates() {
  constexpr size_t kBlockSize = 1024;
  size_t kept_count = 0;
  {
    SiteSets permanent_sets(sites_.size());
    for (size_t begin = 0; begin < states_.size(); begin += kBlockSize) {
      size_t candidate_end = kept_count;
      for (const LinkState state :
           std::span(states_).subspan(begin, std::min(kBlockSize, states_.size() - begin))) {
        states_[candidate_end] = state;
        candidate_end +=
            static_cast<size_t>(!permanent_sets.HaveSameLeader(state.site_a, state.site_b));
      }
      for (size_t index = kept_count; index < candidate_end; ++index) {
        const LinkState state = states_[index];
        if (permanent_sets.FindLeader(state.site_a) == permanent_sets.FindLeader(state.site_b))
          continue;
        states_[kept_count++] = state;
        if (state.end_index - state.begin_index == versions_.size()) {
          permanent_sets.MergeSets(state.site_a, state.site_b);
        }
      }
    }
  }
  states_.resize(kept_count);
  if (kept_count < states_.capacity() / 2) states_.shrink_to_fit();
}

std::vector<LinkState> Oracle::ReplayBucket(History::Bucket bucket) const {
  std::vector<History::Record> records;
  for (const auto& chunk : std::exchange(bucket, {})) {
    records.insert(records.end(), chunk.begin(), chunk.end());
  }
  std::ranges::sort(records, [](const History::Record& left, const History::Record& right) {
    return left.link_id != right.link_id ? left.link_id < right.link_id
                                         : left.version < right.version;
  });
  const auto find_index = [&](uint64_t version) -> uint32_t {
    return std::ranges::lower_bound(versions_, Version(version)) - versions_.begin();
  };

  std::vector<LinkState> states;
  std::optional<LinkState> state;
  for (size_t index = 0; index < records.size(); ++index) {
    const History::Record& record = records[index];
    if (record.operation == Operation::kPut) {
      state = LinkState{{record.cost, record.link_id}, record.site_a, record.site_b};
    } else if (record.operation == Operation::kDelete) {
      state.reset();
    } else if (state) {
      state->key.cost = record.cost;
    }
    if (!state) continue;
    const bool is_last =
        index + 1 == records.size() || records[index + 1].link_id != record.link_id;
    state->begin_index = find_index(record.version);
    state->end_index = is_last ? versions_.size() : find_index(records[index + 1].version);
    if (state->begin_index < state->end_index) states.push_back(*state);
    if (is_last) state.reset();
  }
  return states;
}

}  // namespace spantree::verify
