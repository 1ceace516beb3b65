// The tree and its tour at one epoch (docs/forest.md). A value that shares its memory with the
// trees of other epochs; cheap to copy, and readable on any thread without locks.
//
// No result depends on how the tour is divided into chunks.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "forest/tree_link.h"

namespace spantree {

class TourStore;
class TourTable;
struct TourReader;

// Where a link is stored. It is valid only in the tree that returned it.
struct LinkLocation {
  uint32_t index = 0;

  bool IsPresent() const { return index != 0; }
};

// A change of the tree, with the tour that results from it.
struct TreeEdit {
  std::span<const TourInterval> intervals;
  std::span<const LinkLocation> removed_links;
  std::span<const SiteId> reclaimed_sites;
  std::span<const SiteId> new_sites;
  std::span<const TourPosition> new_site_positions;  // In the new tour.
  std::span<const LinkKey> added_links;
  // Element 2 * i + side is of added link i: its site as in LinkEnds, and its token in the new
  // tour.
  std::span<const TourPosition> added_ends;
  std::span<const TourPosition> added_tokens;
  // For each repriced link: its location, its old state and its new key.
  std::span<const LinkLocation> repriced_locations;
  std::span<const TreeLink> repriced_links;
  std::span<const LinkKey> repriced_keys;
};

class ChunkedTree {
 public:
  ChunkedTree(std::shared_ptr<TourStore> store, std::shared_ptr<const TourTable> table)
      : store_(std::move(store)), table_(std::move(table)) {}

  // Whether both are the same version of one store.
  friend bool operator==(const ChunkedTree&, const ChunkedTree&) = default;

  uint32_t GetTourLength() const;
  // The bytes that the store keeps only for its older versions, as of its last edit.
  size_t GetRetainedBytes() const;

  // The position of an absent site is 0.
  std::vector<TourPosition> FindPositions(std::span<const SiteId> sites) const;
  // The inverse of FindPositions. The site is 0 for a position that is not the token of a site.
  std::vector<SiteId> FindSites(std::span<const TourPosition> positions) const;
  // Returns one element per id, absent if it is not a tree link.
  std::vector<LinkLocation> LocateLinks(std::span<const TreeLinkId> ids) const;
  // All `locations` must be present.
  std::vector<Link> GetLinks(std::span<const LinkLocation> locations) const;
  UninitializedVector<TreeLink> GetTreeLinks(std::span<const LinkLocation> locations) const;

  // Returns the heaviest link of each segment, which is absent if both ends are equal.
  std::vector<LinkLocation> LocateMaxima(std::span<const PathSegment> segments) const;
  // Raises each maxima[result_index] to the maximum of its segment. The indexes must be distinct.
  void RaiseMaxima(std::span<const PathSegment> segments, std::span<LinkKey> maxima) const;
  // The nodes of `terminals` are below `node_count`, and the result has no others.
  CompressedPaths CompressPaths(UninitializedVector<Terminal> terminals, uint32_t node_count) const;

  // As ForestView::ReadLinks.
  std::optional<uint64_t> ReadLinks(uint64_t cursor, size_t max_link_count,
                                    std::vector<Link>& output) const;
  // Passes all sites, then all links including the virtual ones, in the tour order of the sites and
  // in non-empty batches. Takes 8 bytes per site meanwhile.
  void ScanTree(const std::function<void(std::span<const TreeSite>)>& add_sites,
                const std::function<void(std::span<const LinkRecord>)>& add_links) const;

  // These two require that this is the newest version of its store, and no concurrent edit.
  // Whether the store is out of sequence numbers, or so large that a copy would free most of it.
  bool IsCopyDue() const;
  // Returns the next version. If it throws, the store stays readable but must not be edited again.
  ChunkedTree ApplyEdit(const TreeEdit& edit) const;
  // Returns the same tree in a store of its own. O(sites).
  ChunkedTree CopyTree() const;

 private:
  TourReader GetReader() const;
  // The index is 0 for the root, and for a position that is not the token of a site.
  std::vector<uint32_t> FindSiteIndexes(std::span<const TourPosition> positions) const;

  std::shared_ptr<TourStore> store_;
  std::shared_ptr<const TourTable> table_;
};

}  // namespace spantree
