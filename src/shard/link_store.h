// The links of one slot at a committed version, labelled with tour positions. Single-threaded.
//
// An attempt never changes the store, so abandoning one needs no rollback. The links and the
// splices not yet applied to their labels are kept in a stack of tiers (shard/tier.h).
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "graph/background.h"
#include "graph/fragments.h"
#include "graph/labelled_link.h"
#include "graph/splice.h"
#include "graph/update.h"
#include "shard/base_layout.h"
#include "shard/search_policy.h"

namespace spantree {

class Compaction;
class NetChanges;
class Tier;
struct CompactionConditions;
struct CompactionPlan;
struct CutSearchResult;
struct Segment;

struct SearchResult {
  // The minimum spanning forest over the fragments of the links whose Change is kNone or kDearer,
  // at their new costs. Fragments::dearer_links take part in it but are omitted. One of those may
  // have the key of a heavier one.
  std::vector<CrossingLink> certificate;
  // The links whose Change is kCheaper or kNewSites, in their new state, without self-loops.
  std::vector<Link> changed_links;
  uint64_t examined_count = 0;
  // As in CutSearchResult.
  uint64_t overhead_ns = 0;
  std::optional<bool> is_prefix_effective;
};

using ChangedLinksSink = std::function<void(std::vector<Link>)>;

// An immutable copy of the links, readable on any thread. It may outlive the store.
class LinkSnapshot {
 public:
  virtual ~LinkSnapshot() = default;

  // Writes blocks of AsBytes(Link array), of at most `links_per_block` links, in any order.
  virtual void WriteBlocks(size_t links_per_block, const BlockSink& sink) const = 0;
};

class LinkStore {
 public:
  LinkStore();
  // `parts` have consecutive key ranges, and labels in the same coordinates.
  explicit LinkStore(std::vector<Segment> parts);
  LinkStore(const LinkStore&) = delete;
  LinkStore& operator=(const LinkStore&) = delete;
  ~LinkStore();

  // Takes the time since the previous call, so that the store knows the rate of its splices.
  void RecordElapsedTime(std::chrono::microseconds duration) {
    policy_.RecordElapsedTime(duration);
  }
  // Moves all labels to the next epoch. The next search or a background job translates them.
  void ApplySplice(std::shared_ptr<const Splice> splice);
  void ApplySplice(const Splice& splice) { ApplySplice(std::make_shared<const Splice>(splice)); }
  // Applies committed updates in order. `labels` has the current positions of site_a and site_b for
  // each put. A label may be arbitrary if the link is a self-loop, or if it is replaced or deleted
  // before the next Search. Returns the indexes of the deletes and reprices of absent links.
  std::vector<uint32_t> ApplyUpdates(std::span<const Update> updates,
                                     std::span<const TourPosition> labels);
  // Merges the tier of the last updates with other small ones. A search need not
  // wait for this. ApplySplice, ApplyUpdates and StartCompaction call it first.
  void MergeNewestTier();

  // Evaluates an attempt: the net effect of `updates` on this store, over `fragments`. A
  // non-null `sink` takes the changed links before the search, instead of the result.
  SearchResult Search(std::span<const Update> updates, const Fragments& fragments,
                      SearchMode mode = SearchMode::kAutomatic,
                      const ChangedLinksSink& sink = nullptr);

  // Lets the `result` of a fork's search affect this store's jobs, as its own searches do.
  void RecordSearch(const SearchResult& result);
  // Whether a search also translates the labels, which the search of a fork cannot do.
  bool IsEager() const { return policy_.IsEager(); }

  // Returns the links of a certificate of this store with their current labels.
  std::vector<LabelledLink> LabelCertificate(std::span<const CrossingLink> certificate) const;

  // Returns a job if compaction is due and none is running. Results never depend on when it runs.
  std::optional<BackgroundJob> StartCompaction();
  // While that job runs, which can take seconds, returns one that merges the tiers added since.
  std::optional<BackgroundJob> StartSecondCompaction();
  // Takes a few milliseconds at most.
  std::shared_ptr<const LinkSnapshot> TakeSnapshot();
  // Returns an independent store for use on another thread. It shares the arrays and copies one bit
  // per link. While it exists, the next relabelling writes a new array of labels.
  std::unique_ptr<LinkStore> Fork() const;
  std::span<const Tier> tiers() const;
  // Whether jobs are replacing all tiers. A snapshot taken then keeps the old links in memory.
  bool IsRebuilding() const { return base_.IsRebuilding(); }

  // Omits the links that are absent.
  std::vector<Link> FindLinks(std::span<const LinkId> ids) const;
  uint64_t GetLinkCount() const;
  // The replaced and deleted links that no job has removed yet.
  uint64_t CountDeadLinks() const;
  size_t GetTierCount() const;

 private:
  CutSearchResult FindCertificate(const NetChanges& attempt, const Fragments& fragments,
                                  SearchMode mode);
  bool MaintainsIndexes() const;
  // `relabel_tiers` must call RelabelTiers on all tiers.
  void RelabelInForeground(const std::function<void()>& relabel_tiers);
  void RemoveEmptyTiers();
  // Gives the running jobs more threads as the store changes, and as its searches slow down.
  void AddJobBacklog(double backlog);
  void MergeInForeground();
  // No tier below this index is merged or removed, since it belongs to the base or to a job.
  size_t CountFixedTiers() const;
  CompactionConditions GetCompactionConditions() const;
  // `compaction` is the member that holds the job until it finishes.
  BackgroundJob StartJob(const CompactionPlan& plan, std::shared_ptr<Compaction>& compaction);
  void FinishJob(Compaction& compaction);

  std::vector<Tier> tiers_;
  bool has_unmerged_tier_ = false;
  BaseLayout base_;
  // Null unless it is running. The second one's tiers are above those of the first.
  std::shared_ptr<Compaction> first_compaction_;
  std::shared_ptr<Compaction> second_compaction_;
  std::weak_ptr<const LinkSnapshot> last_snapshot_;
  uint64_t search_overhead_ns_ = 0;
  SearchPolicy policy_;
};

}  // namespace spantree
