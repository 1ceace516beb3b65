#include "replay.h"

#include <fmt/format.h>
#include <malloc.h>

#include <boost/unordered/unordered_flat_map.hpp>
#include <numeric>

#include "graph/check.h"
#include "graph/large_array.h"
#include "measurement.h"
#include "shard/segment_builder.h"

namespace spantree {
namespace {

// Excludes the free memory that the allocators retain.
double GetAllocatedBytes() {
  const struct mallinfo2 heap = mallinfo2();
  return heap.uordblks + heap.hblkhd + GetMappedArrayBytes();
}

// Dead links and relabellings change the searches as a trace proceeds.
void PrintMeansOverTime(std::string_view name, std::span<const double> values) {
  constexpr size_t kPartCount = 10;
  if (values.size() < kPartCount) return;
  fmt::print("  {} by tenth of the trace:", name);
  for (size_t part = 0; part < kPartCount; ++part) {
    const auto begin = values.begin() + part * values.size() / kPartCount;
    const auto end = values.begin() + (part + 1) * values.size() / kPartCount;
    fmt::print(" {:.1f}", std::reduce(begin, end) / (end - begin));
  }
  fmt::print("\n");
}

// Builds the base in one pass, as a replica does that loads a checkpoint.
std::unique_ptr<LinkStore> LoadStore(std::span<const LabelledUpdates> blocks) {
  std::vector<LinkBlock> link_blocks;
  boost::unordered_flat_map<SiteId, TourPosition> positions;
  for (const auto& [updates, labels] : blocks) {
    LinkBlock& links = link_blocks.emplace_back();
    for (const auto& [operation, link] : updates) {
      positions[link.site_a] = labels[2 * links.size()];
      positions[link.site_b] = labels[2 * links.size() + 1];
      links.push_back(link);
    }
  }
  std::vector<Segment> parts = BuildUnlabelledParts(std::move(link_blocks));
  for (const Segment& part : parts) {
    std::ranges::transform(part.links(), part.labels->begin(), [&](const Link& link) {
      return Label{positions.at(link.site_a), positions.at(link.site_b)};
    });
  }
  IndexParts(parts);
  return std::make_unique<LinkStore>(std::move(parts));
}

class NodeReplay {
 public:
  NodeReplay(const Trace& trace, const ReplayOptions& options) : trace_(trace), options_(options) {
    initial_bytes_ = GetAllocatedBytes();
  }

  void LoadStores() {
    for (const std::vector<LabelledUpdates>& blocks : trace_.initial_blocks) {
      const LinkStore& store = *stores_.emplace_back(LoadStore(blocks));
      fmt::print("  slot {}: {} links\n", stores_.size() - 1, store.GetLinkCount());
    }
  }

  void RunEpoch(const TracedEpoch& epoch) {
    const bool is_searched = ++epoch_count_ % options_.search_interval == 0;
    const auto splice = std::make_shared<const Splice>(
        previous_epoch_ != nullptr ? previous_epoch_->splice : Splice());
    for (size_t slot = 0; slot < stores_.size(); ++slot) {
      LinkStore& store = *stores_[slot];
      const LabelledUpdates& batch = epoch.slots[slot];
      SearchResult result;
      const double start_cpu_ms = ReadClockMs(CLOCK_PROCESS_CPUTIME_ID);
      apply_ms_.push_back(MeasureMs([&] {
        if (previous_epoch_ == nullptr) return;
        store.RecordElapsedTime(
            std::chrono::microseconds(static_cast<int64_t>(1000 * options_.epoch_period_ms)));
        store.ApplySplice(splice);
        store.ApplyUpdates(previous_epoch_->slots[slot].updates,
                           previous_epoch_->slots[slot].labels);
      }));
      search_ms_.push_back(MeasureMs([&] {
        if (!is_searched) return;
        result = store.Search(batch.updates, epoch.fragments, options_.mode);
      }));
      SPANTREE_CHECK(
          !is_searched || HashCertificate(result.certificate) == epoch.certificate_hashes[slot],
          "epoch={} slot={}", epoch_count_, slot);
      merge_ms_.push_back(MeasureMs([&] { store.MergeNewestTier(); }));
      total_cpu_ms_.push_back(ReadClockMs(CLOCK_PROCESS_CPUTIME_ID) - start_cpu_ms);
      total_ms_.push_back(search_ms_.back() + apply_ms_.back());
      examined_percent_.push_back(100.0 * result.examined_count / store.GetLinkCount());
      tier_counts_.push_back(store.GetTierCount());
    }
    previous_epoch_ = &epoch;
    AdvanceJob(jobs_[0], &LinkStore::StartCompaction);
    AdvanceJob(jobs_[1], &LinkStore::StartSecondCompaction);
  }

  void PrintResults() const {
    PrintDistribution("search ms", search_ms_);
    PrintDistribution("apply ms", apply_ms_);
    PrintDistribution("merge ms", merge_ms_);
    PrintDistribution("examined %", examined_percent_);
    PrintMeansOverTime("search ms", search_ms_);
    PrintMeansOverTime("examined %", examined_percent_);
    PrintDistribution("tiers", tier_counts_);
    PrintDistribution("job run ms", run_ms_);
    PrintDistribution("job finish ms", finish_ms_);
    PrintDistribution("bytes per link", bytes_per_link_);
    fmt::print("  background ms per store and epoch {:.3f}\n",
               std::reduce(run_ms_.begin(), run_ms_.end()) / total_ms_.size());
    PrintDistribution("total CPU ms", total_cpu_ms_);
    PrintDistribution("total ms", total_ms_);
  }

 private:
  struct RunningJob {
    std::optional<BackgroundJob> job;
    double remaining_ms = 0;
    size_t next_store_index = 0;
  };

  void AdvanceJob(RunningJob& running, std::optional<BackgroundJob> (LinkStore::*start_job)()) {
    auto& [job, remaining_ms, next_store_index] = running;
    remaining_ms -= options_.epoch_period_ms / 2;
    if (job && remaining_ms <= 0) {
      finish_ms_.push_back(MeasureMs([&] { std::exchange(running.job, std::nullopt)->finish(); }));
    }
    for (size_t attempt = 0; !job && attempt < stores_.size(); ++attempt) {
      job = (*stores_[next_store_index++ % stores_.size()].*start_job)();
      if (!job) continue;
      run_ms_.push_back(remaining_ms = MeasureMs(job->run));
      uint64_t link_count = 0;
      for (const auto& store : stores_) link_count += store->GetLinkCount();
      bytes_per_link_.push_back((GetAllocatedBytes() - initial_bytes_) / link_count);
    }
  }

  const Trace& trace_;
  ReplayOptions options_;
  std::vector<std::unique_ptr<LinkStore>> stores_;
  double initial_bytes_;
  std::array<RunningJob, 2> jobs_;
  size_t epoch_count_ = 0;
  const TracedEpoch* previous_epoch_ = nullptr;  // Applied directly before the next search.
  std::vector<double> search_ms_;
  std::vector<double> apply_ms_;
  std::vector<double> merge_ms_;  // After the search, so no epoch waits for it.
  std::vector<double> total_ms_;
  std::vector<double> total_cpu_ms_;  // Of all threads.
  std::vector<double> examined_percent_;
  std::vector<double> tier_counts_;
  std::vector<double> run_ms_;
  std::vector<double> finish_ms_;
  std::vector<double> bytes_per_link_;  // While a job holds both its input and its output.
};

}  // namespace

void ReplayTrace(const Trace& trace, const ReplayOptions& options) {
  std::vector<double> cut_counts;
  std::vector<double> piece_counts;
  for (const TracedEpoch& epoch : trace.epochs) {
    cut_counts.push_back(epoch.fragments.count - 1);
    piece_counts.push_back(epoch.splice.piece_count());
  }
  PrintDistribution("cuts", std::move(cut_counts));
  PrintDistribution("splice pieces", std::move(piece_counts));

  NodeReplay replay(trace, options);
  replay.LoadStores();
  for (const TracedEpoch& epoch : trace.epochs) replay.RunEpoch(epoch);
  replay.PrintResults();
}

}  // namespace spantree
