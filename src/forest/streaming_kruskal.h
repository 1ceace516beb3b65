// The minimum spanning forest of a stream of puts, in O(sites + batch) memory.
//
// It keeps the forest so far in key order. Each batch is sorted and merged with it by one pass of
// Kruskal's algorithm, in O(sites + batch) time. A put may replace an earlier link. That is exact
// as long as the replaced link is not selected, since its substitute may have been discarded.
#pragma once

#include <span>

#include "forest/id_map.h"
#include "forest/indexed_links.h"

namespace spantree {

class StreamingKruskal {
 public:
  enum class ReplacedLinks : uint8_t { kRefuse, kSelect };

  size_t site_count() const { return site_indexes_.size(); }
  size_t batch_size() const { return batch_.size(); }

  void ReserveSites(size_t site_count) { site_indexes_.Reserve(site_count); }
  void ReserveBatch(size_t put_count);
  // The puts that AddLinks handles at once. Each step waits for its slowest thread.
  static size_t GetStepSize() { return 65'536 * GetComputeThreadCount(); }
  // Adds puts to the batch.
  void AddLinks(std::span<const Link> links);
  // Merges and empties the batch. With kRefuse it returns false, and keeps the previous forest, if
  // the new one would contain a replaced link.
  //
  // If one division of a stream into batches is never refused, every other division ends with the
  // same forest under kSelect.
  bool MergeBatch(ReplacedLinks replaced_links);
  // Requires an empty batch. The object is unusable afterwards.
  IndexedForest TakeForest();

 private:
  void MarkReplacedLinks();

  IdMap site_indexes_;
  IndexedLinks forest_;
  IndexedLinks batch_;
};

}  // namespace spantree
