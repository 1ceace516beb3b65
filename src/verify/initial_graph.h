// A graph whose rows are computed on demand, so that the oracle need not store them all.
//
// A row that no update changes is permanent. By the cycle rule, a permanent row is in no tree if
// lighter permanent rows connect its sites. So the oracle needs only the minimum spanning forest of
// the permanent rows, and the other rows.
#pragma once

#include <functional>
#include <span>
#include <vector>

#include "graph/link.h"

namespace spantree::verify {

// The puts of the versions 1 to GetRowCount(). Their link ids are distinct, and so are the ids of
// the sites. All methods are thread-safe.
class InitialGraph {
 public:
  struct Row {
    LinkKey key;
    uint32_t site_a = 0;  // Site indexes, below GetSiteCount().
    uint32_t site_b = 0;
    Version version;  // The row's index plus 1.
  };

  virtual ~InitialGraph() = default;
  virtual uint64_t GetRowCount() const = 0;
  virtual uint32_t GetSiteCount() const = 0;
  virtual SiteId GetSiteId(uint32_t site_index) const = 0;
  virtual Row GetRow(uint64_t row_index) const = 0;
};

// A Bloom filter of link ids, with 2 bytes per id and about 0.5% false positives.
class LinkIdFilter {
 public:
  explicit LinkIdFilter(uint64_t max_id_count) : words_(max_id_count / 4 + 1) {}

  void InsertId(LinkId id) { words_[GetWordIndex(id)] |= GetMask(id); }
  bool MayContainId(LinkId id) const { return (GetMask(id) & ~words_[GetWordIndex(id)]) == 0; }

 private:
  size_t GetWordIndex(LinkId id) const {
    return (__uint128_t{MixBits(id.value)} * words_.size()) >> 64;
  }
  static uint64_t GetMask(LinkId id) {
    uint64_t mask = 0;
    for (const int shift : {0, 6, 12, 18}) mask |= uint64_t{1} << (MixBits(id.value) >> shift & 63);
    return mask;
  }

  std::vector<uint64_t> words_;
};

using RowConsumer = std::function<void(std::span<const InitialGraph::Row>)>;

// Passes to `add_rows`, from several threads, every row that can be in the tree of a version from
// `min_version` on, if only links in `updated_links` change. Needs about 3 bytes per row.
void SelectRows(const InitialGraph& graph, const LinkIdFilter& updated_links, Version min_version,
                size_t thread_count, const RowConsumer& add_rows);

}  // namespace spantree::verify
