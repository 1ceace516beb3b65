#include "forest/overlap.h"

#include "forest/delta.h"
#include "forest/key_sort.h"
#include "forest/link_ends.h"
#include "forest/parallel_tasks.h"
#include "forest/tour_partition.h"

namespace spantree {
namespace {

struct PositionedLink {
  Link link;
  std::array<TourPosition, 2> positions;  // 0 for a site that is not in the tour.
};

using PositionedLinks = UninitializedVector<PositionedLink>;

void AppendWithSites(const LayeredTree& tree, std::span<const LabelledLink> links,
                     PositionedLinks& output) {
  const std::vector<SiteId> sites = tree.FindSites(ListEndPositions(links));
  AppendGenerated(links.size(), output, [&](size_t index) {
    const auto [cost, id] = links[index].key;
    return PositionedLink{{id, sites[2 * index], sites[2 * index + 1], cost},
                          links[index].positions};
  });
}

void AppendWithPositions(const LayeredTree& tree, std::span<const Link> links,
                         PositionedLinks& output) {
  const std::vector<TourPosition> positions = FindEndPositions(tree, links);
  AppendGenerated(links.size(), output, [&](size_t index) {
    return PositionedLink{links[index], {positions[2 * index], positions[2 * index + 1]}};
  });
}

// Returns the change of each link, and gives the dearer ones their new costs.
UninitializedVector<Change> RepriceLinks(const NetUpdates& updates, PositionedLinks& links) {
  return GenerateValues(links.size(), [&](size_t index) {
    Link& link = links[index].link;
    const std::optional<Link> updated = updates.GetUpdatedLink(link);
    const Change change = ClassifyChange(link, updated);
    if (change == Change::kDearer) link = *updated;
    return change;
  });
}

// Those of `elements` whose get_id(element) is none of the distinct ids of `others`.
template <class Element, class GetId, class Other, class GetOtherId>
std::vector<Element> SubtractById(std::span<const Element> elements, GetId get_id,
                                  std::span<const Other> others, GetOtherId get_other_id) {
  const auto get_indexed_id = [&](uint32_t index) { return get_other_id(others[index]); };
  const auto indexes =
      IdDirectory(0, others.size(), get_indexed_id)
          .ListIndexes(
              elements.size(), [&](size_t index) { return get_id(elements[index]); }, others.data(),
              get_indexed_id);
  std::vector<Element> difference;
  AppendSelected(
      elements.size(), difference,
      [&](size_t index) { return indexes[index] == IdDirectory::kNotFound; },
      [&](size_t index) { return elements[index]; });
  return difference;
}

// A tree link that one of the two epochs changes.
struct Boundary {
  uint32_t entry_token;
  uint32_t rank;  // In the concatenated lists, so the current epoch's cuts are first.
};

// The parts of the tree without the current cuts, and without the links that the next epoch
// changes.
struct Pieces {
  StepFunction by_position;
  uint32_t count = 0;
  PositionedLinks uncut_links;  // Those between the pieces that the current epoch does not cut.
};

Pieces FindPieces(const EpochCuts& cuts, const EpochCuts& next_cuts) {
  const std::span<const TreeLink> cheaper_links = next_cuts.cheaper_links.entries();
  const size_t cheaper_rank = cuts.links.size() + next_cuts.links.size();
  const auto get_link = [&](size_t rank) -> const TreeLink& {
    if (rank < cuts.links.size()) return cuts.links[rank];
    return rank < cheaper_rank ? next_cuts.links[rank - cuts.links.size()]
                               : cheaper_links[rank - cheaper_rank];
  };
  auto boundaries = GenerateValues(cheaper_rank + cheaper_links.size(), [&](uint32_t rank) {
    return Boundary{std::ranges::min(get_link(rank).tokens).value, rank};
  });
  RadixSort(boundaries, [](Boundary boundary) { return boundary.entry_token; });
  const auto is_first = [&](size_t index) {
    return index == 0 || boundaries[index - 1].entry_token != boundaries[index].entry_token;
  };
  UninitializedVector<TreeLink> links;
  AppendSelected(boundaries.size(), links, is_first,
                 [&](size_t index) { return get_link(boundaries[index].rank); });
  Pieces pieces = {PartitionTour(links), static_cast<uint32_t>(links.size() + 1)};
  AppendSelected(
      boundaries.size(), pieces.uncut_links,
      [&](size_t index) {
        const uint32_t rank = boundaries[index].rank;
        return is_first(index) && rank >= cuts.links.size() && rank < cheaper_rank &&
               !IsVirtual(get_link(rank).link);
      },
      [&](size_t index) {
        const TreeLink& link = get_link(boundaries[index].rank);
        return PositionedLink{link.link, link.site_positions};
      });
  return pieces;
}

}  // namespace

NextUpdates ResolveNextUpdates(const ForestView& forest, std::span<const Update> updates) {
  NextUpdates next;
  RunConcurrently(
      updates.size(), [&] { next.cuts = FindCuts(forest, updates); },
      [&] { next.net_updates.AddUpdates(updates); });
  return next;
}

std::vector<LabelledLink> FindReplacements(const ForestView& forest, const EpochCuts& cuts,
                                           std::vector<LabelledLink> certificates,
                                           const CarriedLinks& carried, const Splice& splice) {
  std::vector<LabelledLink> links = std::move(certificates);
  AppendCopies(carried.labelled, links);
  ForEachRange(2 * links.size(), [&](size_t begin, size_t end) {
    splice.TranslateAll(end - begin, [&](size_t index) -> auto& {
      return links[(begin + index) / 2].positions[(begin + index) % 2];
    });
  });
  AppendCopies(LabelLinks(forest.lookup_tree(), carried.unlabelled), links);
  AppendDearerLinks(cuts, links);
  KeepSpanningForest(links, cuts.fragments);
  return links;
}

Fragments FindNextFragments(const ForestView& forest, const EpochCuts& cuts,
                            std::span<const LabelledLink> replacements, const NextUpdates& next) {
  Pieces pieces = FindPieces(cuts, next.cuts);
  PositionedLinks links = std::move(pieces.uncut_links);
  AppendWithSites(forest.lookup_tree(), replacements, links);
  const UninitializedVector<Change> changes = RepriceLinks(next.net_updates, links);
  const auto end_pieces = GenerateValues(links.size(), [&](size_t index) {
    const auto [position_a, position_b] = links[index].positions;
    return std::array{pieces.by_position.GetValue(position_a.value),
                      pieces.by_position.GetValue(position_b.value)};
  });

  UnionFind components(pieces.count);
  for (size_t index = 0; index < links.size(); ++index) {
    if (changes[index] == Change::kNone)
      components.Unite(end_pieces[index][0], end_pieces[index][1]);
  }
  Fragments fragments = {.count = 0, .tour_length = forest.GetTourLength()};
  std::vector<uint32_t> fragment_by_piece(pieces.count);
  for (uint32_t piece = 0; piece < pieces.count; ++piece) {
    const uint32_t root = components.FindRoot(piece);
    fragment_by_piece[piece] = root == piece ? fragments.count++ : fragment_by_piece[root];
  }

  const std::span<const StepFunction::Step> piece_steps = pieces.by_position.steps();
  auto steps = GenerateValues(piece_steps.size(), [&](size_t index) {
    return StepFunction::Step{piece_steps[index].start,
                              fragment_by_piece[piece_steps[index].value]};
  });
  fragments.by_position = StepFunction::CompactSteps(steps);
  AppendSelected(
      links.size(), fragments.dearer_links,
      [&](size_t index) { return changes[index] == Change::kDearer; },
      [&](size_t index) {
        return CrossingLink{links[index].link, fragment_by_piece[end_pieces[index][0]],
                            fragment_by_piece[end_pieces[index][1]]};
      });
  SortByKey(fragments.dearer_links, [](const CrossingLink& dearer) { return GetKey(dearer.link); });
  return fragments;
}

CarriedLinks ListCarriedLinks(const ForestView& forest, const EpochCuts& cuts,
                              std::span<const LabelledLink> replacements,
                              std::span<const Link> changed_links, std::string_view encoded_delta,
                              const NextUpdates& next) {
  const LayeredTree& tree = forest.lookup_tree();
  Delta delta = DecodeDelta(encoded_delta);
  std::vector<LinkKey> entered_keys = std::move(delta.repriced_links);
  AppendGenerated(delta.added_links.size(), entered_keys,
                  [&](size_t index) { return delta.added_links[index].key; });
  const auto get_key_id = [](LinkKey key) { return GetTreeLinkId(key); };
  PositionedLinks links;
  AppendWithSites(
      tree,
      SubtractById(
          replacements, [](const LabelledLink& link) { return GetTreeLinkId(link.key); },
          std::span<const LinkKey>(entered_keys), get_key_id),
      links);
  AppendWithPositions(tree,
                      SubtractById(
                          changed_links, [](const Link& link) { return GetTreeLinkId(link); },
                          std::span<const LinkKey>(entered_keys), get_key_id),
                      links);
  const auto removed_ids = GenerateValues(delta.removed_links.size(), [&](size_t index) {
    return TreeLinkId{delta.removed_links[index]};
  });
  const UninitializedVector<TreeLink> evicted_links = tree.GetTreeLinks(tree.LocateLinks(
      SubtractById(std::span<const TreeLinkId>(removed_ids), std::identity(),
                   std::span<const TreeLink>(cuts.links), std::mem_fn(&TreeLink::GetId))));
  AppendGenerated(evicted_links.size(), links, [&](size_t index) {
    return PositionedLink{evicted_links[index].link, evicted_links[index].site_positions};
  });

  const UninitializedVector<Change> changes = RepriceLinks(next.net_updates, links);
  const auto list_links = [&](bool is_labelled, auto& output, const auto& convert_link) {
    AppendSelected(
        links.size(), output,
        [&](size_t index) {
          return (changes[index] == Change::kNone || changes[index] == Change::kDearer) &&
                 (std::ranges::min(links[index].positions).value != 0) == is_labelled;
        },
        [&](size_t index) { return convert_link(links[index]); });
  };
  CarriedLinks carried;
  list_links(/*is_labelled=*/true, carried.labelled, [](const PositionedLink& positioned) {
    const Link& link = positioned.link;
    return LabelledLink{GetKey(link), positioned.positions, HashSites(link.site_a, link.site_b)};
  });
  list_links(/*is_labelled=*/false, carried.unlabelled, std::mem_fn(&PositionedLink::link));
  return carried;
}

}  // namespace spantree
