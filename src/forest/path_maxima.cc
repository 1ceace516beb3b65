// The path queries of ChunkedTree. A path is two ascents, which meet at the minimum depth between
// the positions of its ends.
#include "forest/ascent_queue.h"
#include "forest/chunked_tree.h"
#include "graph/radix_sort.h"

namespace spantree {
namespace {

// The tree of some terminals and their common ancestors.
struct AncestorTree {
  static constexpr uint32_t kNoNode = UINT32_MAX;

  struct Vertex {
    int depth;
    uint32_t first_terminal;
    // Of the terminal below it whose path has the lightest maximum, once that is known.
    uint32_t node;
    Token maximum = 0;
  };
  // Its links are on the ascent of `terminal` in `direction`.
  struct Edge {
    uint32_t child;
    uint32_t parent;
    uint32_t terminal;
    Direction direction;
    Token maximum = 0;
  };

  UninitializedVector<Cursor> cursors;  // By terminal.
  LargeVector<Vertex> vertices;
  LargeVector<Edge> edges;  // In postorder.
};

// `terminals` are sorted by group and position. Each group gets its own tree.
AncestorTree BuildAncestorTree(const TourReader& reader, std::span<const Terminal> terminals) {
  const size_t count = terminals.size();
  AncestorTree tree = {UninitializedVector<Cursor>(count)};
  auto& [cursors, vertices, edges] = tree;
  // Of the common ancestor of each terminal and the next one; -1 for the last of a group.
  UninitializedVector<int> ancestor_depths(count);
  ForEachStage(count, kStageSize - 1, [&](size_t first, size_t size) {
    const size_t cursor_count = std::min(size + 1, count - first);
    std::array<uint32_t, kStageSize> positions;
    for (size_t i = 0; i < cursor_count; ++i) positions[i] = terminals[first + i].position.value;
    std::array<Cursor, kStageSize> found;
    reader.LocatePositions(std::span(positions).first(cursor_count), found.data());
    reader.ComputeDepths(std::span(found).first(cursor_count));
    for (size_t i = 0; i < size; ++i) {
      const bool is_last =
          i + 1 == cursor_count || terminals[first + i + 1].group != terminals[first + i].group;
      tree.cursors[first + i] = found[i];
      ancestor_depths[first + i] = is_last ? -1 : reader.FindMinDepth(found[i], found[i + 1]);
    }
  });
  vertices.reserve(2 * count);
  edges.reserve(2 * count);
  std::vector<uint32_t> stack;
  for (uint32_t i = 0; i < count; ++i) {
    stack.push_back(vertices.size());
    vertices.push_back({cursors[i].depth, i, terminals[i].node});
    for (const int depth = ancestor_depths[i]; vertices[stack.back()].depth > depth;) {
      const uint32_t child = stack.back();
      const uint32_t first_terminal = vertices[child].first_terminal;
      stack.pop_back();
      if (stack.empty() && depth < 0) break;
      if (stack.empty() || vertices[stack.back()].depth < depth) {
        stack.push_back(vertices.size());
        vertices.push_back({depth, first_terminal, AncestorTree::kNoNode});
      }
      const bool is_right = vertices[stack.back()].depth == depth;
      edges.push_back(
          {child, stack.back(), is_right ? i : first_terminal, is_right ? kRight : kLeft});
    }
  }
  return tree;
}

// Contracts each ancestor into a terminal, which preserves the path maxima between terminals.
CompressedPaths CompressGroups(const TourReader& reader, std::span<const Terminal> terminals) {
  AncestorTree tree = BuildAncestorTree(reader, terminals);
  ForEachBatch(tree.edges.size(), [&](size_t begin, size_t end) {
    AscentQueue queue(reader);
    for (AncestorTree::Edge& edge : std::span(tree.edges).subspan(begin, end - begin)) {
      queue.AddAscent(tree.cursors[edge.terminal], edge.direction, tree.vertices[edge.child].depth,
                      tree.vertices[edge.parent].depth, &edge.maximum);
    }
    queue.FlushScans();
  });
  CompressedPaths paths;
  UninitializedVector<Token> tokens;  // Of paths.edges.
  paths.edges.reserve(terminals.size());
  tokens.reserve(terminals.size());
  for (const AncestorTree::Edge& edge : tree.edges) {
    const AncestorTree::Vertex& child = tree.vertices[edge.child];
    AncestorTree::Vertex& parent = tree.vertices[edge.parent];
    const Token maximum = reader.GetHeavier(child.maximum, edge.maximum);
    if (parent.node != AncestorTree::kNoNode) {
      const Token heavier = reader.GetHeavier(maximum, parent.maximum);
      if (heavier == 0) {
        paths.equal_nodes.push_back({child.node, parent.node});
      } else {
        paths.edges.push_back({{}, child.node, parent.node});
        tokens.push_back(heavier);
      }
      if (heavier == maximum) continue;
    }
    parent.node = child.node;
    parent.maximum = maximum;
  }
  ForEachStage(tokens.size(), kStageSize, [&](size_t first, size_t count) {
    for (size_t i = first; i < first + count; ++i) PrefetchValue(reader.GetLink(tokens[i]).key);
    for (size_t i = first; i < first + count; ++i) {
      paths.edges[i].key = reader.GetLink(tokens[i]).GetKey();
    }
  });
  return paths;
}

}  // namespace

std::vector<LinkLocation> ChunkedTree::LocateMaxima(std::span<const PathSegment> segments) const {
  const TourReader reader = GetReader();
  std::vector<LinkLocation> locations(segments.size());
  ForEachStage(segments.size(), kStageSize / 2, [&](size_t first, size_t count) {
    std::array<uint32_t, kStageSize> positions;
    for (size_t i = 0; i < count; ++i) {
      const PathSegment& segment = segments[first + i];
      positions[2 * i] = std::min(segment.from, segment.to).value;
      positions[2 * i + 1] = std::max(segment.from, segment.to).value;
    }
    std::array<Cursor, kStageSize> cursors;
    reader.LocatePositions(std::span(positions).first(2 * count), cursors.data());
    reader.ComputeDepths(std::span(cursors).first(2 * count));
    std::array<Token, kStageSize / 2> maxima{};
    AscentQueue queue(reader);
    for (size_t i = 0; i < count; ++i) {
      const Cursor& left = cursors[2 * i];
      const Cursor& right = cursors[2 * i + 1];
      const int ancestor_depth = reader.FindMinDepth(left, right);
      queue.AddAscent(left, kRight, left.depth, ancestor_depth, &maxima[i]);
      queue.AddAscent(right, kLeft, right.depth, ancestor_depth, &maxima[i]);
    }
    queue.FlushScans();
    for (size_t i = 0; i < count; ++i) locations[first + i].index = GetReference(maxima[i]) / 2;
  });
  return locations;
}

void ChunkedTree::RaiseMaxima(std::span<const PathSegment> segments,
                              std::span<LinkKey> maxima) const {
  const std::vector<LinkLocation> locations = LocateMaxima(segments);
  ForEachIndex(segments.size(), [&](size_t i) {
    const size_t later = std::min(i + kPrefetchDistance, segments.size() - 1);
    PrefetchValue(store_->links[locations[later].index].key);
    LinkKey& maximum = maxima[segments[i].result_index];
    maximum = std::max(maximum, store_->links[locations[i].index].GetKey());
  });
}

CompressedPaths ChunkedTree::CompressPaths(UninitializedVector<Terminal> terminals,
                                           uint32_t node_count) const {
  RadixSort(terminals, [](const Terminal& terminal) { return terminal.group; });
  std::vector<std::span<const Terminal>> parts;
  const size_t part_size = ChooseBatchSize(terminals.size());
  for (std::span<const Terminal> rest = terminals; !rest.empty();) {
    const uint32_t group = rest[std::min(part_size, rest.size()) - 1].group;
    const auto end = std::ranges::upper_bound(rest, group, {}, &Terminal::group);
    parts.emplace_back(rest.begin(), end);
    rest = {end, rest.end()};
  }
  std::vector<CompressedPaths> results(parts.size());
  RunInParallel(parts.size(), [&](size_t index) {
    const std::span part = parts[index];
    const ComputeThreadLimit limit(part.size() > 2 * kMaxLookupBatchSize ? SIZE_MAX : 1);
    UninitializedVector<Terminal> sorted;
    const auto shares_group = [&](size_t i) {
      return (i > 0 && part[i - 1].group == part[i].group) ||
             (i + 1 < part.size() && part[i + 1].group == part[i].group);
    };
    AppendSelected(part.size(), sorted, shares_group, [&](size_t i) { return part[i]; });
    const auto get_order = [](const Terminal& terminal) {
      return uint64_t{terminal.group} << 32 | terminal.position.value;
    };
    if (!std::ranges::is_sorted(sorted, {}, get_order)) RadixSort(sorted, get_order);
    results[index] = CompressGroups(GetReader(), sorted);
  });
  CompressedPaths paths = {.node_count = node_count};
  AppendParts(results, paths.edges, &CompressedPaths::edges);
  AppendParts(results, paths.equal_nodes, &CompressedPaths::equal_nodes);
  return paths;
}

}  // namespace spantree
