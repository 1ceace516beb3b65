// Layer::ReduceTerminals: the part of a compressed path tree that lies between fragments.
#include "forest/layer.h"
#include "graph/radix_sort.h"

namespace spantree {
namespace {

// Marks Terminal::node as an end of an edge that has no node yet: 2 * the edge's index + its side.
constexpr uint32_t kEdgeEndFlag = uint32_t{1} << 31;

constexpr uint32_t MakeEdgeEnd(uint32_t edge, uint32_t side) {
  return kEdgeEndFlag | (2 * edge + side);
}

struct LocatedTerminal {
  uint32_t group;
  uint32_t fragment;  // For a leaf, its step in Layer::fragment_by_position_.
  TourPosition lower_position;
  uint32_t node;
};

uint64_t GetSortKey(const LocatedTerminal& terminal) {
  return uint64_t{terminal.group} << 32 | terminal.fragment;
}

// Attaches the edge of `end`, which has kEdgeEndFlag, to `node`. Returns the index of the edge.
uint32_t AttachEdgeEnd(uint32_t end, uint32_t node, CompressedPaths& paths) {
  const uint32_t edge = (end - kEdgeEndFlag) / 2;
  (end % 2 == 0 ? paths.edges[edge].node_a : paths.edges[edge].node_b) = node;
  return edge;
}

// Gives `terminal` a node if it has none.
uint32_t ResolveNode(Terminal& terminal, CompressedPaths& paths) {
  if (terminal.node >= kEdgeEndFlag) {
    AttachEdgeEnd(terminal.node, paths.node_count, paths);
    terminal.node = paths.node_count++;
  }
  return terminal.node;
}

// Returns the index of the edge that is to include the path between the terminals. Extending an
// edge that ends at one of them saves a node and an edge. Afterwards `kept` has a node.
uint32_t JoinTerminals(Terminal& kept, Terminal dropped, CompressedPaths& paths) {
  if (dropped.node >= kEdgeEndFlag) {
    return AttachEdgeEnd(dropped.node, ResolveNode(kept, paths), paths);
  }
  if (kept.node >= kEdgeEndFlag) {
    return AttachEdgeEnd(std::exchange(kept.node, dropped.node), dropped.node, paths);
  }
  paths.edges.push_back({kEmptyPathKey, kept.node, dropped.node});
  return paths.edges.size() - 1;
}

// Merges adjacent terminals of one site, and removes each group that is left with at most two. That
// removes all sites that the lower tree lacks. A group of two is one path, and a path query costs
// far less than compressing it in each lower layer.
void ResolveSmallGroups(UninitializedVector<Terminal>& terminals,
                        const Layer::LowerPathQuery& query_lower_paths, CompressedPaths& paths) {
  RadixSort(terminals, [](const Terminal& terminal) { return terminal.group; });
  UninitializedVector<PathSegment> segments(terminals.size() / 2);
  UninitializedVector<uint32_t> edges(segments.size());
  uint32_t segment_count = 0;
  size_t kept_count = 0;
  for (size_t index = 0; index < terminals.size();) {
    const size_t group_start = kept_count;
    const uint32_t group = terminals[index].group;
    terminals[kept_count++] = terminals[index++];
    for (; index < terminals.size() && terminals[index].group == group; ++index) {
      if (terminals[index].position == terminals[kept_count - 1].position) {
        JoinTerminals(terminals[kept_count - 1], terminals[index], paths);
      } else {
        terminals[kept_count++] = terminals[index];
      }
    }
    const auto kept = std::span(terminals).subspan(group_start, kept_count - group_start);
    if (kept.size() == 2) {
      segments[segment_count] = {kept[0].position, kept[1].position, segment_count};
      edges[segment_count++] = JoinTerminals(kept[0], kept[1], paths);
    } else {
      for (Terminal& terminal : kept) ResolveNode(terminal, paths);
    }
    if (kept.size() <= 2) kept_count = group_start;
  }
  terminals.resize(kept_count);

  auto maxima =
      GenerateValues(segment_count, [&](size_t index) { return paths.edges[edges[index]].key; });
  query_lower_paths(std::span(segments).first(segment_count), maxima);
  for (size_t index = 0; index < segment_count; ++index) {
    LinkKey& key = paths.edges[edges[index]].key;
    key = UnpackKey(std::max(PackKey(key), PackKey(maxima[index])));
  }
}

}  // namespace

// A fragment that has a terminal, or in which paths between the terminals of a group branch, is a
// junction of that group and becomes a lower group.
class Layer::TerminalReducer {
 public:
  TerminalReducer(const Layer& layer, size_t terminal_count, CompressedPaths& paths)
      : layer_(layer), paths_(paths) {
    lower_terminals_.reserve(3 * terminal_count);
  }

  // `terminals` are all those of one group in one leaf. Returns the terminal that stands for them
  // in the parent. If the group has no others, that only adds an edge that is on no cycle.
  LocatedTerminal ReduceLeaf(std::span<const LocatedTerminal> terminals) {
    const auto steps = layer_.fragment_by_position_.steps();
    const uint32_t step = terminals[0].fragment;
    const uint32_t link_end = steps[step].value - kLeafFlag;
    const TourPosition top = layer_.GetPosition(link_end);
    const uint32_t edge = paths_.edges.size();
    paths_.edges.push_back({layer_.GetLinkKey(link_end), terminals[0].node});
    if (terminals.size() > 1 || terminals[0].lower_position != top) {
      for (const LocatedTerminal& terminal : terminals) {
        AddLowerTerminal(lower_group_count_, terminal.lower_position, terminal.node);
      }
      AddLowerTerminal(lower_group_count_++, top, MakeEdgeEnd(edge, 0));
    }
    return {terminals[0].group, steps[step - 1].value, layer_.GetPosition(link_end ^ 1),
            MakeEdgeEnd(edge, 1)};
  }

  // `terminals` are sorted by group, and then by inner fragment.
  void ReduceInnerFragments(std::span<const LocatedTerminal> terminals) {
    for (size_t begin = 0; begin < terminals.size(); begin += kBatchSize) {
      const size_t end = std::min(begin + kBatchSize, terminals.size());
      const auto ancestors = FindCommonAncestors(terminals, begin, end);
      for (size_t index = begin; index < end; ++index) {
        const auto [group, fragment, position, node] = terminals[index];
        JoinJunctionsBelow(ancestors[index - begin]);
        AddLowerTerminal(PushJunction(fragment), position, node);
        if (index + 1 == terminals.size() || terminals[index + 1].group != group) {
          JoinJunctionsBelow(stack_.front().fragment);
          stack_.clear();
        }
      }
      AddJunctionEdges();
    }
  }

  UninitializedVector<Terminal> TakeLowerTerminals() && { return std::move(lower_terminals_); }

 private:
  // The cache misses of this many terminals overlap, and their fragments stay in cache.
  static constexpr size_t kBatchSize = 256;

  struct Junction {
    uint32_t fragment;
    uint32_t lower_group;
  };

  void AddLowerTerminal(uint32_t group, TourPosition position, uint32_t node) {
    lower_terminals_.emplace_back() = {group, position, node};
  }

  // For each of the terminals [begin, end), returns the lowest common ancestor of its fragment and
  // that of its predecessor. For the first terminal of a group, it is its own fragment.
  std::array<uint32_t, kBatchSize> FindCommonAncestors(std::span<const LocatedTerminal> terminals,
                                                       size_t begin, size_t end) const {
    for (size_t index = begin; index < end; ++index) {
      __builtin_prefetch(&layer_.fragments_[terminals[index].fragment]);
    }
    std::array<uint32_t, kBatchSize> ancestors;
    std::array<Climber, kBatchSize> climbers;
    size_t climber_count = 0;
    for (uint32_t offset = 0; offset < end - begin; ++offset) {
      const LocatedTerminal* const terminal = &terminals[begin + offset];
      const bool has_predecessor = begin + offset > 0 && terminal[-1].group == terminal->group;
      ancestors[offset] = terminal[has_predecessor ? -1 : 0].fragment;
      climbers[climber_count] = {PackKey(kEmptyPathKey), ancestors[offset], terminal->fragment,
                                 offset};
      climber_count += layer_.IsAncestor(ancestors[offset], terminal->fragment) ? 0 : 1;
    }
    layer_.AdvanceClimbers(std::span(climbers).first(climber_count));
    for (const Climber& climber : std::span(climbers).first(climber_count)) {
      ancestors[climber.id] = layer_.fragments_[climber.fragment].parent.begin;
    }
    return ancestors;
  }

  // Returns the lower group of `fragment`.
  uint32_t PushJunction(uint32_t fragment) {
    if (stack_.empty() || stack_.back().fragment != fragment) {
      stack_.push_back({fragment, lower_group_count_++});
    }
    return stack_.back().lower_group;
  }

  // `ancestor` is an ancestor of the lowest junction, so the junctions below it follow it in
  // preorder.
  void JoinJunctionsBelow(uint32_t ancestor) {
    while (!stack_.empty() && stack_.back().fragment > ancestor) {
      const Junction child = stack_.back();
      stack_.pop_back();
      const uint32_t parent = std::max(ancestor, stack_.empty() ? 0 : stack_.back().fragment);
      joins_.push_back({PackKey(kEmptyPathKey), child.fragment, parent, PushJunction(parent)});
      joined_children_.push_back(child);
    }
  }

  void AddJunctionEdges() {
    const uint32_t first_edge = paths_.edges.size();
    paths_.edges.resize(first_edge + joins_.size());
    layer_.AdvanceClimbers(joins_);
    for (const Climber& join : joins_)
      layer_.PrefetchLink(layer_.fragments_[join.fragment].link_end);
    for (uint32_t index = 0; index < joins_.size(); ++index) {
      const uint32_t edge = first_edge + index;
      const Junction child = joined_children_[index];
      const Fragment& highest = layer_.fragments_[joins_[index].fragment];
      AddLowerTerminal(child.lower_group, layer_.fragments_[child.fragment].top,
                       MakeEdgeEnd(edge, 0));
      AddLowerTerminal(joins_[index].id, highest.attachment, MakeEdgeEnd(edge, 1));
      paths_.edges[edge].key =
          UnpackKey(std::max(joins_[index].maximum, PackKey(layer_.GetLinkKey(highest.link_end))));
    }
    joins_.clear();
    joined_children_.clear();
  }

  const Layer& layer_;
  CompressedPaths& paths_;
  UninitializedVector<Terminal> lower_terminals_;
  uint32_t lower_group_count_ = 0;
  std::vector<Junction> stack_;  // A chain of ancestors, not yet joined to each other.
  // From each of `joined_children_` to its parent junction. The id is the parent's lower group.
  UninitializedVector<Climber> joins_;
  UninitializedVector<Junction> joined_children_;
};

UninitializedVector<Terminal> Layer::ReduceTerminals(std::span<const Terminal> terminals,
                                                     const LowerPathQuery& query_lower_paths,
                                                     CompressedPaths& paths) const {
  // Each terminal is written to both lists, and only one keeps it, so the loop has no branch.
  UninitializedVector<LocatedTerminal> located(terminals.size() + 1);
  UninitializedVector<LocatedTerminal> in_leaves(terminals.size() + 1);
  size_t leaf_count = 0;
  const auto steps = fragment_by_position_.steps();
  fragment_by_position_.FindSteps(
      terminals.size(), [&](size_t index) { return terminals[index].position.value; },
      [&](size_t index, uint32_t step) {
        const auto [group, position, node] = terminals[index];
        located[index - leaf_count] = {group, steps[step].value, position, node};
        in_leaves[leaf_count] = {group, step, position, node};
        leaf_count += steps[step].value / kLeafFlag;
      });
  located.resize(terminals.size() - leaf_count);
  in_leaves.resize(leaf_count);
  for (const std::span part : {std::span(located), std::span(in_leaves)}) {
    change_->inverse_splice.TranslateAll(
        part.size(), [&](size_t index) -> auto& { return part[index].lower_position; });
  }
  const auto get_sort_key = [](const LocatedTerminal& terminal) { return GetSortKey(terminal); };
  TerminalReducer reducer(*this, terminals.size(), paths);

  RadixSort(in_leaves, get_sort_key);
  for (size_t begin = 0, index = 0; index < in_leaves.size(); ++index) {
    if (index + kPrefetchDistance < in_leaves.size()) {
      PrefetchLink(steps[in_leaves[index + kPrefetchDistance].fragment].value - kLeafFlag);
    }
    if (index + 1 == in_leaves.size() ||
        GetSortKey(in_leaves[index + 1]) != GetSortKey(in_leaves[index])) {
      located.push_back(reducer.ReduceLeaf(std::span(in_leaves).subspan(begin, index + 1 - begin)));
      begin = index + 1;
    }
  }

  RadixSort(located, get_sort_key);
  reducer.ReduceInnerFragments(located);
  UninitializedVector<Terminal> lower_terminals = std::move(reducer).TakeLowerTerminals();
  ResolveSmallGroups(lower_terminals, query_lower_paths, paths);
  return lower_terminals;
}

}  // namespace spantree
