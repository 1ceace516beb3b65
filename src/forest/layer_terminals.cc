// Layer::ReduceTerminals: the part of a compressed path tree that lies between fragments.
#include "forest/layer.h"
#include "graph/radix_sort.h"

namespace spantree {
namespace {

struct LocatedTerminal {
  uint32_t group;
  uint32_t fragment;  // For a leaf, its step in Layer::fragment_by_position_.
  TourPosition lower_position;
  uint32_t node;
};

uint64_t GetSortKey(const LocatedTerminal& terminal) {
  return uint64_t{terminal.group} << 32 | terminal.fragment;
}

// Merges adjacent terminals of one site, and drops each group that is left with one terminal. That
// removes all sites that the lower tree lacks.
void DropTrivialGroups(LargeVector<Terminal>& terminals, CompressedPaths& paths) {
  RadixSort(terminals, [](const Terminal& terminal) { return terminal.group; });
  size_t kept_count = 0;
  for (size_t index = 0; index < terminals.size();) {
    const size_t group_start = kept_count;
    const uint32_t group = terminals[index].group;
    terminals[kept_count++] = terminals[index++];
    for (; index < terminals.size() && terminals[index].group == group; ++index) {
      if (terminals[index].position == terminals[kept_count - 1].position) {
        paths.edges.push_back(
            {kEmptyPathKey, terminals[index].node, terminals[kept_count - 1].node});
      } else {
        terminals[kept_count++] = terminals[index];
      }
    }
    if (kept_count == group_start + 1) kept_count = group_start;
  }
  terminals.resize(kept_count);
}

}  // namespace

// Takes the terminals of each group in preorder of their fragments. A fragment that has a terminal,
// or in which paths between terminals branch, is a junction and becomes a lower group.
class Layer::TerminalReducer {
 public:
  TerminalReducer(const Layer& layer, LargeVector<Terminal>& lower_terminals,
                  CompressedPaths& paths)
      : layer_(layer), lower_terminals_(lower_terminals), paths_(paths) {}

  // `terminals` are all those of one group in one leaf. Returns the terminal that stands for them
  // in the parent. If the group has no others, that only adds an edge that is on no cycle.
  LocatedTerminal ReduceLeaf(std::span<const LocatedTerminal> terminals) {
    const auto steps = layer_.fragment_by_position_.steps();
    const uint32_t step = terminals[0].fragment;
    const uint32_t link_end = steps[step].value - kLeafFlag;
    const TourPosition top = layer_.GetPosition(link_end);
    uint32_t top_node = terminals[0].node;
    if (terminals.size() > 1 || terminals[0].lower_position != top) {
      for (const LocatedTerminal& terminal : terminals) {
        lower_terminals_.push_back({lower_group_count_, terminal.lower_position, terminal.node});
      }
      top_node = paths_.node_count++;
      lower_terminals_.push_back({lower_group_count_++, top, top_node});
    }
    paths_.edges.push_back({layer_.GetLinkKey(link_end), top_node, paths_.node_count});
    return {terminals[0].group, steps[step - 1].value, layer_.GetPosition(link_end ^ 1),
            paths_.node_count++};
  }

  void AddTerminal(const LocatedTerminal& terminal) {
    while (!stack_.empty() && !layer_.IsAncestor(stack_.back().fragment, terminal.fragment)) {
      JoinLowestJunction(terminal.fragment);
    }
    lower_terminals_.push_back(
        {PushJunction(terminal.fragment), terminal.lower_position, terminal.node});
  }

  void FinishGroup() {
    while (stack_.size() > 1) JoinLowestJunction(stack_[stack_.size() - 2].fragment);
    stack_.clear();
  }

 private:
  struct Junction {
    uint32_t fragment;
    uint32_t lower_group;
  };

  // Returns the lower group of `fragment`.
  uint32_t PushJunction(uint32_t fragment) {
    if (stack_.empty() || stack_.back().fragment != fragment) {
      stack_.push_back({fragment, lower_group_count_++});
    }
    return stack_.back().lower_group;
  }

  // Joins it to its common ancestor with `target`, or to the next junction if that is lower.
  void JoinLowestJunction(uint32_t target) {
    const Junction child = stack_.back();
    stack_.pop_back();
    if (!stack_.empty() && !layer_.IsAncestor(stack_.back().fragment, target)) {
      target = stack_.back().fragment;
    }
    Climber climber = {PackKey(kEmptyPathKey), child.fragment, target};
    while (!layer_.AdvanceClimber(climber)) {
    }
    const Fragment& highest = layer_.fragments_[climber.fragment];
    const uint32_t node = paths_.node_count;
    paths_.node_count += 2;
    lower_terminals_.push_back({child.lower_group, layer_.fragments_[child.fragment].top, node});
    lower_terminals_.push_back({PushJunction(highest.parent.begin), highest.attachment, node + 1});
    const PackedKey maximum =
        std::max(climber.maximum, PackKey(layer_.GetLinkKey(highest.link_end)));
    paths_.edges.push_back({UnpackKey(maximum), node, node + 1});
  }

  const Layer& layer_;
  LargeVector<Terminal>& lower_terminals_;
  CompressedPaths& paths_;
  std::vector<Junction> stack_;  // A chain of ancestors, not yet joined to each other.
  uint32_t lower_group_count_ = 0;
};

LargeVector<Terminal> Layer::ReduceTerminals(std::span<const Terminal> terminals,
                                             CompressedPaths& paths) const {
  LargeVector<LocatedTerminal> located;
  LargeVector<LocatedTerminal> in_leaves;
  located.reserve(terminals.size());
  in_leaves.reserve(terminals.size());
  const auto steps = fragment_by_position_.steps();
  fragment_by_position_.FindSteps(
      terminals.size(), [&](size_t index) { return terminals[index].position.value; },
      [&](size_t index, uint32_t step) {
        const auto [group, position, node] = terminals[index];
        const bool is_leaf = steps[step].value >= kLeafFlag;
        (is_leaf ? in_leaves : located)
            .push_back({group, is_leaf ? step : steps[step].value, position, node});
      });
  for (const std::span part : {std::span(located), std::span(in_leaves)}) {
    change_->inverse_splice.TranslateAll(
        part.size(), [&](size_t index) -> auto& { return part[index].lower_position; });
  }
  const auto get_sort_key = [](const LocatedTerminal& terminal) { return GetSortKey(terminal); };
  LargeVector<Terminal> lower_terminals;
  lower_terminals.reserve(3 * terminals.size());
  TerminalReducer reducer(*this, lower_terminals, paths);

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
  for (size_t index = 0; index < located.size(); ++index) {
    if (index + kPrefetchDistance < located.size()) {
      __builtin_prefetch(&fragments_[located[index + kPrefetchDistance].fragment]);
      const Fragment& next = fragments_[located[index + kPrefetchDistance / 2].fragment];
      __builtin_prefetch(&fragments_[next.parent.begin]);
      __builtin_prefetch(&fragments_[next.jump.begin]);
      PrefetchLink(next.link_end % kLeafFlag);
    }
    reducer.AddTerminal(located[index]);
    if (index + 1 == located.size() || located[index + 1].group != located[index].group) {
      reducer.FinishGroup();
    }
  }
  DropTrivialGroups(lower_terminals, paths);
  return lower_terminals;
}

}  // namespace spantree
