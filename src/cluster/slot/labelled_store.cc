#include "cluster/slot/labelled_store.h"

#include "cluster/codec/tour_codec.h"
#include "cluster/topology/sizing.h"
#include "graph/array_codec.h"
#include "graph/malloc_arenas.h"
#include "graph/page_pool.h"
#include "shard/segment.h"

namespace spantree {
namespace {

// The node's reserves cover one dead link per this many live ones. A rebuild is overdue by then.
constexpr uint64_t kLinksPerReservedDeadLink = 8;
constexpr uint64_t kNegligibleDeadLinkCount = 20'000;  // About 1 MB.

}  // namespace

SpliceRun::SpliceRun(const wire::SpliceRun& run)
    : epoch(run.epoch()), version(run.version()), tour_hash(run.tour_hash()) {
  for (const std::string& encoded : run.splices()) {
    splices.push_back(std::make_shared<const Splice>(DecodeSplice(encoded)));
  }
}

LabelledStore::LabelledStore(Runtime& runtime, std::vector<Segment> parts, Version base_version,
                             Version version, Epoch label_epoch, uint64_t tour_hash)
    : runtime_(runtime),
      links_(std::move(parts)),
      no_ops_(std::make_shared<NoOpLog>(base_version)),
      version_(version),
      label_epoch_(label_epoch),
      tour_hash_(tour_hash) {
  // The memory that the load has freed would otherwise be released by the first job, under load.
  if (links_.GetLinkCount() * sizeof(Link) >= kHugePageBytes) {
    runtime_.RunInBackground(
        Lane::kCompute,
        [] {
          TrimMallocIfWorthwhile(GetMappedArrayBytes() + GetRetainedArrayBytes() +
                                 GetBorrowedPageBytes());
        },
        [] {});
  }
}

void LabelledStore::Advance(const SpliceRun& run, std::span<const Update> updates,
                            std::string_view encoded_labels, Version version) {
  const uint64_t splice_count = run.epoch - label_epoch_;
  SPANTREE_CHECK(splice_count <= run.splices.size() && version <= run.version,
                 "splice_count={} available={} version={} committed_version={}", splice_count,
                 run.splices.size(), version, run.version);
  const TimePoint now = runtime_.GetTime();
  links_.RecordElapsedTime(now - std::exchange(advance_time_, now));
  for (const auto& splice : std::span(run.splices).last(splice_count)) links_.ApplySplice(splice);
  no_ops_->AddBatch(version_, version, updates.size(),
                    links_.ApplyUpdates(updates, DecodeArray<TourPosition>(encoded_labels)));
  version_ = version;
  label_epoch_ = run.epoch;
  tour_hash_ = run.tour_hash;
  UpdateExcess();
  // The caller's search and its next poll come first.
  runtime_.Schedule(Duration(0), lifetime_.Guard([this] { StartCompactionIfDue(); }));
}

void LabelledStore::UpdateExcess() {
  const uint64_t dead_count = links_.CountDeadLinks();
  const uint64_t reserved_count =
      links_.GetLinkCount() / kLinksPerReservedDeadLink + kNegligibleDeadLinkCount;
  excess_.SetByteCount((dead_count - std::min(dead_count, reserved_count)) * kMemoryBytesPerLink);
}

void LabelledStore::StartCompactionIfDue() {
  RunCompaction(Lane::kCompute, links_.StartCompaction());
  RunCompaction(Lane::kSecondCompute, links_.StartSecondCompaction());
}

void LabelledStore::RunCompaction(Lane lane, std::optional<BackgroundJob> job) {
  if (!job) return;
  ++running_job_count_;
  // Tiers added during the job are merged next, even if no further epoch arrives.
  runtime_.RunInBackground(lane, std::move(job->run),
                           lifetime_.Guard([this, finish = std::move(job->finish)] {
                             --running_job_count_;
                             finish();
                             UpdateExcess();
                             StartCompactionIfDue();
                           }));
}

}  // namespace spantree
