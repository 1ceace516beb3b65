#include "cluster/bulk/bulk_run.h"

#include "cluster/member/stage_timer.h"
#include "forest/streaming_kruskal.h"
#include "graph/encoded_puts.h"

namespace spantree {
namespace {

using ReplacedLinks = StreamingKruskal::ReplacedLinks;

constexpr size_t kMaxQueueFactor = 4;
// Building the forest in vain costs more in a larger graph, so the idle timeout grows with it.
constexpr uint64_t kSitesPerIdleTimeout = 12'000'000;

// A merge takes O(sites) time, and so does a batch of that size.
uint64_t GetBatchSize(uint64_t min_batch_size, uint64_t site_count) {
  return std::max(min_batch_size, site_count);
}

// A job adds no more, so that a backlog does not double the batch's memory.
uint64_t GetBatchCapacity(uint64_t batch_size) { return batch_size + batch_size / 8; }

// Decodes and frees the first `records`: those that fit one step of AddLinks, and at least one.
UninitializedVector<Link> TakeStep(std::span<std::string>& records) {
  std::vector<size_t> offsets = {0};
  for (const std::string& encoded_puts : records) {
    const size_t end = offsets.back() + CountEncodedPuts(encoded_puts);
    if (offsets.size() > 1 && end > StreamingKruskal::GetStepSize()) break;
    offsets.push_back(end);
  }
  UninitializedVector<Link> links(offsets.back());
  RunInParallel(offsets.size() - 1, [&](size_t record) {
    const std::string encoded_puts = std::move(records[record]);
    for (size_t index = offsets[record]; index < offsets[record + 1]; ++index) {
      links[index] = DecodePut(encoded_puts, index - offsets[record]);
    }
  });
  records = records.subspan(offsets.size() - 1);
  return links;
}

}  // namespace

// Has the puts through queue_start_version_, unless `is_refused`.
struct BulkRun::Tree {
  // At most one of the two is set. If none is, the tree is that of the base version.
  std::optional<StreamingKruskal> kruskal;
  std::unique_ptr<Forest> forest;
  Version merged_version;
  bool is_refused = false;  // The puts after `merged_version` replace a tree link.
  Duration add_duration{};
  Duration merge_duration{};
  Duration build_duration{};
  TimePoint job_start_time;
  TimePoint job_end_time;

  void StartKruskal(const ForestView& view) {
    kruskal.emplace();
    kruskal->ReserveSites(view.GetSummary().site_count);
    kruskal->ReserveBatch(view.GetSummary().site_count);
    for (std::optional<uint64_t> cursor = 0; cursor;) {
      std::vector<Link> links;
      cursor = view.ReadLinks(*cursor, StreamingKruskal::GetStepSize(), links);
      kruskal->AddLinks(links);
    }
    kruskal->MergeBatch(ReplacedLinks::kSelect);
  }

  void AddPuts(const ForestView& base, std::vector<std::string> records, Version version) {
    if (!kruskal) StartKruskal(forest ? *std::exchange(forest, nullptr)->GetView() : base);
    if (kruskal->batch_size() == 0) {
      kruskal->ReserveBatch(
          std::max(version - merged_version, GetBatchCapacity(kruskal->site_count())));
    }
    for (std::span rest(records); !rest.empty();) kruskal->AddLinks(TakeStep(rest));
  }

  void MergeBatch(ReplacedLinks replaced_links, Version version) {
    is_refused = kruskal->batch_size() > 0 && !kruskal->MergeBatch(replaced_links);
    if (!is_refused) merged_version = version;
  }

  void BuildForest(Epoch epoch) {
    forest = Forest::BuildFromIndexes(kruskal->TakeForest(), epoch, merged_version);
    kruskal.reset();
  }
};

BulkRun::BulkRun(ServiceContext& service, Version base_version,
                 std::optional<Version> committed_version)
    : service_(service),
      base_version_(base_version),
      committed_version_(committed_version),
      version_(base_version),
      queue_start_version_(base_version),
      start_time_(service.runtime().GetTime()),
      last_record_time_(start_time_),
      idle_start_time_(start_time_),
      tree_(std::make_shared<Tree>(Tree{.merged_version = base_version})) {}

bool BulkRun::HasIdleTimeoutExpired() const {
  const auto factor =
      static_cast<int64_t>(std::max<uint64_t>(site_count_ / kSitesPerIdleTimeout, 1));
  return service_.runtime().GetTime() - idle_start_time_ >
         service_.options().bulk_idle_timeout * factor;
}

// A replica that stops reading leaves the log's streams. The first jobs are the slowest, since all
// their sites and memory pages are new, and the rate of a run grows with the cores.
uint64_t BulkRun::GetMaxQueueSize() const {
  const size_t factor = std::clamp<size_t>(GetComputeThreadCount(), 1, kMaxQueueFactor);
  return GetBatchSize(factor * service_.options().min_bulk_batch_updates, site_count_);
}

bool BulkRun::NeedsRecords() const {
  return !has_ended_ && version_ - queue_start_version_ < GetMaxQueueSize();
}

bool BulkRun::IncludesRecord(const UpdateRecord& record) const {
  return !has_ended_ && (version_ == base_version_ || record.bulk_role == BulkRole::kContinuation ||
                         record.bulk_role == BulkRole::kEnd);
}

void BulkRun::AddRecord(UpdateRecord record) {
  version_ = record.version;
  idle_start_time_ = last_record_time_ = service_.runtime().GetTime();
  if (record.bulk_role == BulkRole::kEnd || version_ == committed_version_) EndRun();
  queue_.push_back(std::move(record));
}

std::vector<std::string> BulkRun::TakeRecordsOfBatch() {
  const uint64_t capacity =
      GetBatchCapacity(GetBatchSize(service_.options().min_bulk_batch_updates, site_count_));
  std::vector<std::string> records;
  for (; !queue_.empty(); queue_.pop_front()) {
    if (!records.empty() && queue_.front().version - tree_->merged_version > capacity) break;
    queue_start_version_ = queue_.front().version;
    records.push_back(std::move(queue_.front().encoded_updates));
  }
  return records;
}

void BulkRun::StartJobIfDue(const std::shared_ptr<const ForestView>& base, bool is_idle) {
  site_count_ = std::max(site_count_, base->GetSummary().site_count);
  const Epoch epoch = base->GetEpoch() + 1;
  const bool lacks_forest = (has_ended_ || is_idle) && !FindForest(epoch);
  if (!tree_ || version_ == base_version_ || (!lacks_forest && queue_.empty())) return;

  std::vector<std::string> records = TakeRecordsOfBatch();
  const bool needs_forest = lacks_forest && queue_.empty();
  const std::shared_ptr<Tree> tree = std::move(tree_);
  const ReplacedLinks replaced_links =
      committed_version_ ? ReplacedLinks::kSelect : ReplacedLinks::kRefuse;
  const size_t min_batch_size = service_.options().min_bulk_batch_updates;
  service_.runtime().RunInBackground(
      Lane::kCompute,
      [=, &runtime = service_.runtime(), records = std::move(records),
       version = queue_start_version_]() mutable {
        tree->job_start_time = runtime.GetTime();
        MeasureStage(runtime, tree->add_duration,
                     [&] { tree->AddPuts(*base, std::exchange(records, {}), version); });
        const uint64_t batch_size = GetBatchSize(min_batch_size, tree->kruskal->site_count());
        if (!needs_forest && tree->kruskal->batch_size() < batch_size) return;
        MeasureStage(runtime, tree->merge_duration,
                     [&] { tree->MergeBatch(replaced_links, version); });
        if (!needs_forest || tree->is_refused) return;
        MeasureStage(runtime, tree->build_duration, [&] { tree->BuildForest(epoch); });
      },
      lifetime_.Guard([this, tree, base, has_backlog = !queue_.empty()] {
        tree_ = tree;
        tree->job_end_time = service_.runtime().GetTime();
        if (tree->kruskal) site_count_ = tree->kruskal->site_count();
        if (tree->forest) site_count_ = tree->forest->GetView()->GetSummary().site_count;
        counted_version_ = queue_start_version_;
        // The log leader may have refused the client's puts until these were counted.
        if (!tree->forest) idle_start_time_ = tree->job_end_time;
        if (!tree->is_refused) {
          if (has_backlog) StartJobIfDue(base, /*is_idle=*/false);
          return;
        }
        version_ = queue_start_version_ = tree->merged_version;
        queue_.clear();
        EndRun();
      }));
}

const Forest* BulkRun::FindForest(Epoch epoch) const {
  if (!tree_ || !tree_->forest || !queue_.empty()) return nullptr;
  return tree_->forest->GetView()->GetEpoch() == epoch ? tree_->forest.get() : nullptr;
}

std::string BulkRun::DescribePhases() const {
  const auto to_seconds = [](Duration duration) {
    return std::chrono::duration<double>(duration).count();
  };
  return fmt::format(
      "read_s={:.2f} backlog_s={:.2f} last_job_s={:.2f} commit_s={:.2f}; all jobs: add_s={:.2f} "
      "merge_s={:.2f} build_s={:.2f}",
      to_seconds(last_record_time_ - start_time_),
      to_seconds(tree_->job_start_time - last_record_time_),
      to_seconds(tree_->job_end_time - tree_->job_start_time),
      to_seconds(service_.runtime().GetTime() - tree_->job_end_time),
      to_seconds(tree_->add_duration), to_seconds(tree_->merge_duration),
      to_seconds(tree_->build_duration));
}

std::unique_ptr<Forest> BulkRun::TakeForest() { return std::move(tree_->forest); }

}  // namespace spantree
