#include "forest/tree_diff.h"

namespace spantree {
namespace {

// The first pass looks up the new tree's links in the old one. The second, whose cursors have this
// bit, finds the old links that the new tree lacks.
constexpr uint64_t kSecondPassBit = uint64_t{1} << 63;
constexpr size_t kMaxBatchCount = 16;

std::optional<uint64_t> CompareBatch(const ForestView& old_view, const ForestView& new_view,
                                     uint64_t cursor, size_t link_count, TreeDiffPart& output) {
  const bool is_first_pass = (cursor & kSecondPassBit) == 0;
  const ForestView& scanned_view = is_first_pass ? new_view : old_view;
  const LayeredTree& other_tree = (is_first_pass ? old_view : new_view).lookup_tree();
  std::vector<Link> links;
  links.reserve(link_count);
  const auto next_cursor = scanned_view.ReadLinks(cursor & ~kSecondPassBit, link_count, links);
  std::vector<TreeLinkId> ids(links.size());
  std::ranges::transform(links, ids.begin(), [](const Link& link) { return TreeLinkId{link.id}; });
  const std::vector<LinkLocation> locations = other_tree.LocateLinks(ids);
  for (size_t index = 0; index < links.size(); ++index) {
    if (!locations[index].IsPresent()) {
      (is_first_pass ? output.entered : output.left).push_back(links[index]);
    } else if (is_first_pass) {
      output.AddLinkOfBothTrees(other_tree.GetLink(locations[index]), links[index]);
    }
  }
  if (next_cursor) return *next_cursor | (cursor & kSecondPassBit);
  return is_first_pass ? std::optional(kSecondPassBit) : std::nullopt;
}

}  // namespace

std::optional<uint64_t> ReadTreeDiff(const ForestView& old_view, const ForestView& new_view,
                                     uint64_t cursor, size_t link_count, TreeDiffPart& output) {
  if (old_view.GetVersion() == new_view.GetVersion()) return std::nullopt;
  std::optional<uint64_t> next_cursor = cursor;
  for (size_t batch_count = 0;
       next_cursor && batch_count < kMaxBatchCount && output.CountLinks() < link_count;
       ++batch_count) {
    next_cursor = CompareBatch(old_view, new_view, *next_cursor, link_count, output);
  }
  output.SortById();
  return next_cursor;
}

}  // namespace spantree
