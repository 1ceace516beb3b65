#include "forest/boruvka_tree.h"

#include <algorithm>
#include <atomic>
#include <bit>
#include <mutex>
#include <numeric>
#include <utility>

#include "forest/parallel_tasks.h"

namespace spantree {
namespace {

constexpr uint32_t kUnassigned = ~uint32_t{0};

// An odd Leaf::packed_links is 2 * (index in far_leaves_) + 1. An even one holds two signed
// offsets: from bit 1, that of the parent from the origin of the leaf's block; and from bit 17,
// that of the selected link's node from the leaf's own.
constexpr int kSelectedShift = 17;
constexpr uint32_t kParentRange = 1U << (kSelectedShift - 1);
constexpr uint32_t kSelectedRange = 1U << (32 - kSelectedShift);
constexpr uint32_t kLeavesPerBlock = 8192;

// A task takes about a millisecond, since a background job pauses only between its tasks.
constexpr size_t kMaxVerticesPerTask = 1 << 18;

}  // namespace

// The tree whose vertices are the clusters of one level. Vertex 0 is the root and has no link.
struct BoruvkaTree::ContractedTree {
  UninitializedVector<uint32_t> parents;
  UninitializedVector<Weight> weights;
};

// A terminal on its way up, with the maximum of the links selected so far.
struct BoruvkaTree::Climber {
  Weight maximum;
  uint32_t group;
  uint32_t cluster;
  uint32_t node;
};

inline BoruvkaTree::Weight BoruvkaTree::GetWeight(uint32_t node) const {
  return uint64_t{GetCostBits(link_keys_[node].cost)} << 32 | node;
}

inline BoruvkaTree::LeafLinks BoruvkaTree::GetLeafLinks(uint32_t node) const {
  const uint32_t packed = leaves_[node].packed_links;
  if ((packed & 1) != 0) [[unlikely]] {
    return far_leaves_[packed >> 1];
  }
  return {node + (static_cast<int32_t>(packed) >> kSelectedShift),
          parent_origins_[node / kLeavesPerBlock] + static_cast<int16_t>(packed >> 1)};
}

inline bool BoruvkaTree::IsLighter(Weight left, Weight right) const {
  // True if the cost bits are equal and the nodes differ.
  if ((left ^ right) - 1 < kUnassigned) [[unlikely]] {
    return link_keys_[static_cast<uint32_t>(left)] < link_keys_[static_cast<uint32_t>(right)];
  }
  return left < right;
}

inline BoruvkaTree::Weight BoruvkaTree::GetHeavier(Weight left, Weight right) const {
  if ((left ^ right) - 1 < kUnassigned) [[unlikely]] {
    return IsLighter(left, right) ? right : left;
  }
  return std::max(left, right);
}

BoruvkaTree::BoruvkaTree(const BaseNodes& nodes)
    : keys_(nodes.keys()), link_keys_(keys_->link_keys.data()) {
  if (nodes.size() == 1) return;
  auto parents = GenerateValues(nodes.size(), [&](size_t node) -> uint32_t {
    nodes.PrefetchParentLink(node + 2 * kPrefetchDistance);
    return nodes.GetParentLink(node).parent;
  });
  auto first_level = AllocateResident<Cluster>(nodes.size());
  ContractedTree tree =
      BuildLevel(parents, [this](uint32_t node) { return GetWeight(node); }, 0, first_level.data());
  parents = UninitializedVector<uint32_t>();
  PackLeaves(first_level);
  first_level = UninitializedVector<Cluster>();

  // The usual total. Reserved pages are resident if they are recycled ones.
  clusters_.reserve(tree.parents.size() * 3 / 2);
  while (tree.parents.size() > 1) {
    const size_t level_start = clusters_.size();
    const size_t count = tree.parents.size();
    // Each level is at most half the one below.
    if (level_start + count > clusters_.capacity()) clusters_.reserve(level_start + 2 * count);
    clusters_.resize(level_start + count);
    tree = BuildLevel(
        tree.parents, [&](uint32_t vertex) { return tree.weights[vertex]; }, clusters_.size(),
        &clusters_[level_start]);
  }
  ComputeBounds();
}

void BoruvkaTree::PackLeaves(std::span<const Cluster> level) {
  leaves_ = AllocateResident<Leaf>(level.size());
  parent_origins_.resize((level.size() + kLeavesPerBlock - 1) / kLeavesPerBlock);
  std::mutex far_leaves_mutex;
  RunRangesInParallel(level.size(), kLeavesPerBlock, [&](size_t begin, size_t end) {
    // The parents are numbered in the order of their top nodes, so most are near their median.
    std::array<uint32_t, 15> samples;
    for (size_t index = 0; index < samples.size(); ++index) {
      samples[index] = level[begin + (end - begin) * index / samples.size()].parent;
    }
    std::ranges::sort(samples);
    const uint32_t origin = parent_origins_[begin / kLeavesPerBlock] = samples[samples.size() / 2];
    std::vector<uint32_t> far_nodes;
    for (uint32_t node = begin; node < end; ++node) {
      const uint32_t selected_offset = static_cast<uint32_t>(level[node].selected_link) - node;
      const uint32_t parent_offset = level[node].parent - origin;
      leaves_[node].packed_links =
          (selected_offset << kSelectedShift) | ((parent_offset % kParentRange) << 1);
      if (selected_offset + kSelectedRange / 2 >= kSelectedRange ||
          parent_offset + kParentRange / 2 >= kParentRange) [[unlikely]] {
        far_nodes.push_back(node);
      }
    }
    const std::scoped_lock lock(far_leaves_mutex);
    for (const uint32_t node : far_nodes) {
      leaves_[node].packed_links = 2 * far_leaves_.size() + 1;
      far_leaves_.push_back({static_cast<uint32_t>(level[node].selected_link), level[node].parent});
    }
  });
  far_leaves_.shrink_to_fit();
}

void BoruvkaTree::ComputeBounds() {
  // The middle of the tour is likely to lie in the largest component.
  const auto is_virtual = [](Weight weight) { return weight >> 32 == GetCostBits(kVirtualCost); };
  uint32_t top = GetLeafLinks(leaves_.size() / 2).parent;
  while (top < clusters_.size() && !is_virtual(clusters_[top].selected_link)) {
    top = clusters_[top].parent;
  }
  // Clusters that are not below `top` inherit the highest value.
  LargeVector<uint16_t> bounds(clusters_.size() + 1, UINT16_MAX);
  bounds[top] = 0;
  for (uint32_t index = top; index-- > 0;) {
    const Cluster cluster = clusters_[index];
    bounds[index] = std::max<uint16_t>(cluster.selected_link >> 48, bounds[cluster.parent]);
  }
  ForEachIndex(leaves_.size(), [&](uint32_t node) {
    __builtin_prefetch(link_keys_ + std::min<size_t>(node + 4 * kPrefetchDistance, leaves_.size()));
    const auto [selected_node, parent] = GetLeafLinks(node);
    leaves_[node].bound = std::max<uint16_t>(GetWeight(selected_node) >> 48, bounds[parent]);
  });
}

// Writes one cluster per vertex of a ContractedTree to `level`, and returns the next tree.
template <class GetVertexWeight>
BoruvkaTree::ContractedTree BoruvkaTree::BuildLevel(std::span<const uint32_t> parents,
                                                    GetVertexWeight get_weight,
                                                    uint32_t next_level_start,
                                                    Cluster* level) const {
  const uint32_t count = parents.size();
  const size_t range_size = std::min(ChooseRangeSize(count, kScanGrainSize), kMaxVerticesPerTask);
  const size_t range_count = (count + range_size - 1) / range_size;
  // Calls visit(range index, begin, end) for ranges of the vertices but the root.
  const auto visit_ranges = [&](const auto& visit) {
    RunRangesInParallel(count, range_size, [&](uint32_t begin, uint32_t end) {
      visit(begin / range_size, std::max(begin, 1U), end);
    });
  };
  const auto get_later_parent = [=](uint32_t vertex) {
    return &level[parents[std::min(vertex + 4 * kPrefetchDistance, count - 1)]];
  };

  // 1. Each vertex selects its lightest link. Few have their parent in another range.
  const auto offer_link = [=, this](uint32_t vertex) {
    Cluster& parent = level[parents[vertex]];
    const Weight previous = parent.selected_link;
    const Weight weight = get_weight(vertex);
    parent.selected_link = previous ^ weight ^ GetHeavier(previous, weight);
  };
  level[0] = {get_weight(std::find(parents.begin() + 1, parents.end(), 0) - parents.begin()),
              next_level_start};
  std::vector<std::vector<uint32_t>> deferred_vertices(range_count);
  visit_ranges([&](size_t range, uint32_t begin, uint32_t end) {
    for (uint32_t vertex = begin; vertex < end; ++vertex) {
      level[vertex] = {get_weight(vertex), kUnassigned};
    }
    for (uint32_t vertex = begin; vertex < end; ++vertex) {
      __builtin_prefetch(get_later_parent(vertex));
      if (parents[vertex] - begin < end - begin) [[likely]] {
        offer_link(vertex);
      } else {
        deferred_vertices[range].push_back(vertex);
      }
    }
  });
  for (const std::vector<uint32_t>& vertices : std::exchange(deferred_vertices, {})) {
    std::ranges::for_each(vertices, offer_link);
  }

  // 2. A vertex whose parent link nobody selected is the top of a new cluster.
  std::vector<uint32_t> offsets(range_count + 1, 1);  // By range: the clusters before its own.
  visit_ranges([&](size_t range, uint32_t begin, uint32_t end) {
    uint32_t top_count = 0;
    for (uint32_t vertex = begin; vertex < end; ++vertex) {
      __builtin_prefetch(get_later_parent(vertex));
      const auto link = static_cast<uint32_t>(get_weight(vertex));
      const uint32_t is_top =
          static_cast<uint32_t>(static_cast<uint32_t>(level[vertex].selected_link) != link) &
          (static_cast<uint32_t>(level[parents[vertex]].selected_link) != link);
      level[vertex].parent = top_count | (is_top - 1);
      top_count += is_top;
    }
    offsets[range + 1] = top_count;
  });
  std::partial_sum(offsets.begin(), offsets.end(), offsets.begin());
  visit_ranges([&](size_t range, uint32_t begin, uint32_t end) {
    const uint32_t first_cluster = next_level_start + offsets[range];
    for (uint32_t vertex = begin; vertex < end; ++vertex) {
      const uint32_t own = level[vertex].parent;
      level[vertex].parent = own + (first_cluster & -static_cast<uint32_t>(own != kUnassigned));
    }
  });

  // 3. Every other vertex joins the cluster of its parent, which usually precedes it. A task may
  // also assign the vertices of other ranges, and only to their final clusters.
  const auto get_cluster = [=](uint32_t vertex) { return std::atomic_ref(level[vertex].parent); };
  constexpr auto kRelaxed = std::memory_order_relaxed;
  visit_ranges([=](size_t, uint32_t begin, uint32_t end) {
    for (uint32_t vertex = begin; vertex < end; ++vertex) {
      __builtin_prefetch(get_later_parent(vertex));
      const uint32_t own = get_cluster(vertex).load(kRelaxed);
      const uint32_t inherited = get_cluster(parents[vertex]).load(kRelaxed);
      // Without a branch: `inherited` if `own` is kUnassigned, else `own`.
      uint32_t cluster = own & (inherited | (static_cast<uint32_t>(own == kUnassigned) - 1));
      if (cluster == kUnassigned) {
        uint32_t top = parents[vertex];
        while ((cluster = get_cluster(top).load(kRelaxed)) == kUnassigned) top = parents[top];
        for (uint32_t below = parents[vertex]; below != top; below = parents[below]) {
          get_cluster(below).store(cluster, kRelaxed);
        }
      }
      get_cluster(vertex).store(cluster, kRelaxed);
    }
  });

  // 4. The links between clusters remain, in the order of their top vertices. Each vertex writes
  // the next element, and only a top keeps it, so the loop has no branch.
  ContractedTree next = {AllocateResident<uint32_t>(offsets.back()),
                         AllocateResident<Weight>(offsets.back())};
  next.parents[0] = 0;
  next.weights[0] = 0;
  visit_ranges([&](size_t range, uint32_t vertex, uint32_t) {
    for (uint32_t index = offsets[range], end = offsets[range + 1]; index < end; ++vertex) {
      __builtin_prefetch(get_later_parent(vertex));
      const uint32_t parent_cluster = level[parents[vertex]].parent;
      next.parents[index] = parent_cluster - next_level_start;
      next.weights[index] = get_weight(vertex);
      index += level[vertex].parent != parent_cluster;
    }
  });
  return next;
}

void BoruvkaTree::RaiseMaxima(std::span<const PathSegment> segments,
                              std::span<LinkKey> maxima) const {
  struct Pair {
    Weight maximum;
    uint32_t from;
    uint32_t to;
    uint32_t result_index;
  };
  // A batch climbs level by level, so that its cache misses overlap.
  constexpr size_t kBatchSize = 128;
  std::array<Pair, kBatchSize> climbing;
  std::array<Pair, kBatchSize + 1> finished;
  std::array<std::array<LeafLinks, 2>, kBatchSize> leaf_links;
  const SiteTokens& tokens = keys_->tokens;
  if (leaves_.empty()) return;
  for (size_t first = 0; first < segments.size(); first += kBatchSize) {
    const auto batch = segments.subspan(first, std::min(kBatchSize, segments.size() - first));
    for (const PathSegment& segment : batch) {
      tokens.PrefetchRank(segment.from);
      tokens.PrefetchRank(segment.to);
    }
    for (size_t index = 0; index < batch.size(); ++index) {
      const auto [from, to, result_index] = batch[index];
      climbing[index] = {0, tokens.GetRank(from), tokens.GetRank(to), result_index};
      __builtin_prefetch(leaves_.data() + climbing[index].from);
      __builtin_prefetch(leaves_.data() + climbing[index].to);
    }
    size_t climbing_count = 0;
    for (const Pair pair : std::span(climbing).first(batch.size())) {
      const uint16_t from_bound = leaves_[pair.from].bound;
      const uint16_t to_bound = leaves_[pair.to].bound;
      climbing[climbing_count] = pair;
      climbing_count +=
          static_cast<size_t>(pair.from != pair.to) &
          (std::max(from_bound, to_bound) >= GetCostBits(maxima[pair.result_index].cost) >> 16);
    }
    size_t finished_count = 0;
    // Field by field, because a load that spans several recent stores stalls.
    const auto ascend_level = [&](const Pair& pair, Weight selected, uint32_t from, uint32_t to) {
      const uint32_t result_index = pair.result_index;
      const Weight maximum = GetHeavier(pair.maximum, selected);
      climbing[climbing_count] = {maximum, from, to, result_index};
      finished[finished_count] = {maximum, from, to, result_index};
      climbing_count += from != to;
      finished_count += from == to;
    };
    const auto leaf_pairs = std::span(climbing).first(std::exchange(climbing_count, 0));
    for (size_t index = 0; index < leaf_pairs.size(); ++index) {
      leaf_links[index] = {GetLeafLinks(leaf_pairs[index].from),
                           GetLeafLinks(leaf_pairs[index].to)};
      for (const auto [selected_node, parent] : leaf_links[index]) {
        __builtin_prefetch(link_keys_ + selected_node);
        __builtin_prefetch(clusters_.data() + parent);
      }
    }
    for (size_t index = 0; index < leaf_pairs.size(); ++index) {
      const auto [from, to] = leaf_links[index];
      ascend_level(leaf_pairs[index],
                   GetHeavier(GetWeight(from.selected_node), GetWeight(to.selected_node)),
                   from.parent, to.parent);
    }
    while (climbing_count > 0) {
      const auto pairs = std::span(climbing).first(std::exchange(climbing_count, 0));
      for (const Pair& pair : pairs) {
        __builtin_prefetch(&clusters_[pair.from]);
        __builtin_prefetch(&clusters_[pair.to]);
      }
      for (const Pair& pair : pairs) {
        const Cluster& from = clusters_[pair.from];
        const Cluster& to = clusters_[pair.to];
        ascend_level(pair, GetHeavier(from.selected_link, to.selected_link), from.parent,
                     to.parent);
      }
    }
    size_t heavier_count = 0;
    for (const Pair& pair : std::span(finished).first(finished_count)) {
      if (pair.maximum >> 32 < GetCostBits(maxima[pair.result_index].cost)) continue;
      __builtin_prefetch(&link_keys_[static_cast<uint32_t>(pair.maximum)]);
      finished[heavier_count++] = pair;
    }
    for (const Pair& pair : std::span(finished).first(heavier_count)) {
      LinkKey& maximum = maxima[pair.result_index];
      maximum = std::max(maximum, link_keys_[static_cast<uint32_t>(pair.maximum)]);
    }
  }
}

// Of the climbers of `group` that share a cluster, the one with the lightest maximum continues, and
// each other one becomes an edge to it. Edge keys hold only a node index, as their id, until
// CompressPaths resolves them. Returns the number of climbers written to `output`.
inline size_t BoruvkaTree::MergeClimbers(std::span<const Climber> group, Climber* output,
                                         LargeVector<uint32_t>& slots,
                                         CompressedPaths& paths) const {
  if (group.size() == 2 && group[0].cluster != group[1].cluster) {
    output[0] = group[0];
    output[1] = group[1];
    return 2;
  }
  const int slot_bits = std::bit_width(2 * group.size());
  slots.assign(size_t{1} << slot_bits, kUnassigned);
  size_t output_count = 0;
  for (Climber climber : group) {
    size_t slot = (climber.cluster * 0x9e3779b97f4a7c15) >> (64 - slot_bits);
    while (slots[slot] != kUnassigned && output[slots[slot]].cluster != climber.cluster) {
      slot = (slot + 1) & (slots.size() - 1);
    }
    if (slots[slot] == kUnassigned) {
      slots[slot] = output_count;
      output[output_count++] = climber;
      continue;
    }
    Climber& survivor = output[slots[slot]];
    if (IsLighter(climber.maximum, survivor.maximum)) std::swap(climber, survivor);
    const LinkId base_node(static_cast<uint32_t>(climber.maximum));
    paths.edges.push_back({{.id = base_node}, climber.node, survivor.node});
  }
  return output_count;
}

void BoruvkaTree::AscendFromLeaves(std::span<Climber> climbers) const {
  for (size_t index = 0; index < climbers.size(); ++index) {
    __builtin_prefetch(
        &leaves_[climbers[std::min(index + kPrefetchDistance, climbers.size() - 1)].cluster]);
    const auto [selected_node, parent] = GetLeafLinks(climbers[index].cluster);
    climbers[index].maximum = selected_node;
    climbers[index].cluster = parent;
  }
  for (size_t index = 0; index < climbers.size(); ++index) {
    if (index + kPrefetchDistance < climbers.size()) {
      __builtin_prefetch(link_keys_ + climbers[index + kPrefetchDistance].maximum);
    }
    climbers[index].maximum = GetWeight(climbers[index].maximum);
  }
}

void BoruvkaTree::AscendFromClusters(std::span<Climber> climbers) const {
  for (size_t index = 0; index < climbers.size(); ++index) {
    if (index + kPrefetchDistance < climbers.size()) {
      __builtin_prefetch(&clusters_[climbers[index + kPrefetchDistance].cluster]);
    }
    Climber& climber = climbers[index];
    const Cluster cluster = clusters_[climber.cluster];
    climber.maximum = GetHeavier(climber.maximum, cluster.selected_link);
    climber.cluster = cluster.parent;
  }
}

void BoruvkaTree::CompressPaths(std::span<const Terminal> terminals, CompressedPaths& paths) const {
  LargeVector<Climber> climbers;
  climbers.reserve(terminals.size());
  for (const auto [group, position, node] : terminals) {
    climbers.push_back({0, group, keys_->tokens.GetRank(position), node});
  }
  const size_t first_edge = paths.edges.size();
  paths.edges.reserve(first_edge + climbers.size());
  LargeVector<uint32_t> slots;
  for (bool is_leaf_level = true; !climbers.empty(); is_leaf_level = false) {
    size_t kept_count = 0;
    for (size_t begin = 0, end = 0; begin < climbers.size(); begin = end) {
      while (end < climbers.size() && climbers[end].group == climbers[begin].group) ++end;
      const size_t merged_count = MergeClimbers(std::span(climbers).subspan(begin, end - begin),
                                                &climbers[kept_count], slots, paths);
      if (merged_count > 1) kept_count += merged_count;
    }
    climbers.resize(kept_count);
    is_leaf_level ? AscendFromLeaves(climbers) : AscendFromClusters(climbers);
  }
  for (auto& edge : std::span(paths.edges).subspan(first_edge)) {
    edge.key = edge.key.id.value == 0 ? kEmptyPathKey : link_keys_[edge.key.id.value];
  }
}

}  // namespace spantree
