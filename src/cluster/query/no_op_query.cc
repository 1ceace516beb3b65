#include "cluster/query/no_op_query.h"

#include <algorithm>

#include "io/struct_codec.h"

namespace spantree {
namespace {

constexpr size_t kMaxSmallOutputBytes = 4 << 10;

std::string FindNoOps(SlotSnapshot& snapshot, std::string_view /*shared_input*/,
                      std::string_view versions, Runtime& /*runtime*/) {
  wire::NoOpReport report;
  *report.add_slots() = snapshot.FindNoOps(DecodeStruct<VersionRange>(versions));
  return report.SerializeAsString();
}

// Of each slot's replicas, keeps the one that has retained the most.
std::vector<wire::NoOpReport::Slot> SelectReplicas(const wire::NoOpReport& report) {
  std::vector replicas(report.slots().begin(), report.slots().end());
  std::ranges::sort(replicas, {}, [](const wire::NoOpReport::Slot& replica) {
    return std::pair(replica.slot(), replica.first_version());
  });
  replicas.erase(std::ranges::unique(replicas, {}, &wire::NoOpReport::Slot::slot).begin(),
                 replicas.end());
  return replicas;
}

// The versions of the updates of each slot, by its index.
std::vector<std::vector<Version>> ListVersionsBySlot(const SnapshotContext& context,
                                                     const EpochRange& range) {
  std::vector<std::vector<Version>> versions(context.slots.size());
  range.VisitUpdates([&](Version version, const Update& update) {
    versions[context.GetSlot(update.link.id).index()].push_back(version);
  });
  return versions;
}

}  // namespace

// A replica that has restarted lacks the no-ops before its checkpoint.
const SlotFunction kFindNoOpsFunction{
    .run = FindNoOps, .uses_all_replicas = true, .lane = Lane::kQuery};

bool NoOpVersionsQuery::AddRequest(const AnalysisQuery& request) {
  const VersionRange added = std::get<NoOpsQuery>(request).versions;
  const VersionRange merged{std::min(versions_.first, added.first),
                            std::max(versions_.last, added.last)};
  if (merged.last - merged.first >= kMaxUpdatesPerRequest) return false;
  versions_ = merged;
  return true;
}

std::optional<SlotTask> NoOpVersionsQuery::StartQuery(const SnapshotContext& context) {
  view_version_ = context.view->GetVersion();
  first_retained_version_ = context.epochs->GetFirstVersion() + 1;
  if (versions_.last < first_retained_version_) return std::nullopt;
  SlotTask task{&kFindNoOpsFunction};
  for (const Slot slot : context.slots) task.inputs[slot] = GetStructBytes(versions_);
  return task;
}

// A single no-op makes ContinueQuery visit all updates of its epoch.
bool NoOpVersionsQuery::IsContinuationSmall(std::span<const std::string> outputs) const {
  return std::ranges::all_of(outputs, [](const std::string& output) {
    return output.size() <= kMaxSmallOutputBytes &&
           std::ranges::all_of(ParseMessage<wire::NoOpReport>(output).slots(),
                               [](const auto& replica) { return replica.no_ops().empty(); });
  });
}

std::optional<SlotTask> NoOpVersionsQuery::ContinueQuery(const SnapshotContext& context,
                                                         std::string_view output) {
  const auto replicas = SelectReplicas(ParseMessage<wire::NoOpReport>(output));
  Version from_version = versions_.last;
  // No batch ends after the view, since no snapshot is ahead of it.
  Version last_version = versions_.last;
  for (const wire::NoOpReport::Slot& replica : replicas) {
    first_retained_version_ = std::max(first_retained_version_, Version(replica.first_version()));
    if (replica.no_ops().empty()) continue;
    from_version = std::min(from_version, Version(replica.no_ops(0).from_version()));
    last_version = std::max(last_version, Version(replica.no_ops().rbegin()->version()));
  }
  if (from_version == versions_.last) return std::nullopt;

  const EpochRange range = context.epochs->GetRange(from_version, last_version);
  first_retained_version_ = std::max(first_retained_version_, range.first_version + 1);
  const auto versions_by_slot = ListVersionsBySlot(context, range);
  for (const wire::NoOpReport::Slot& replica : replicas) {
    const std::vector<Version>& versions = versions_by_slot[Slot(replica.slot()).index()];
    for (const wire::NoOpBatch& batch : replica.no_ops()) {
      const std::span batch_versions(
          std::ranges::upper_bound(versions, Version(batch.from_version())),
          std::ranges::upper_bound(versions, Version(batch.version())));
      // The indexes of a batch that starts before the history are counted from its end.
      const uint64_t first_index = Version(batch.from_version()) < range.first_version
                                       ? batch.update_count() - batch_versions.size()
                                       : 0;
      for (const uint32_t index : batch.indexes()) {
        if (index >= first_index && index - first_index < batch_versions.size()) {
          no_op_versions_.push_back(batch_versions[index - first_index]);
        }
      }
    }
  }
  std::ranges::sort(no_op_versions_);
  return std::nullopt;
}

Result<AnalysisResult> NoOpVersionsQuery::GetResult(const AnalysisQuery& request) {
  const auto [first, last] = std::get<NoOpsQuery>(request).versions;
  if (first < first_retained_version_) {
    return Error{
        wire::HISTORY_TRUNCATED,
        fmt::format("first_version {} is older than the retained no-ops, which start at version {}",
                    first, first_retained_version_)};
  }
  return AnalysisResult{.version = view_version_,
                        .no_op_versions = {std::ranges::lower_bound(no_op_versions_, first),
                                           std::ranges::upper_bound(no_op_versions_, last)}};
}

}  // namespace spantree
