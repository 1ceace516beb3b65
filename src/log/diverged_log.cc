#include "log/diverged_log.h"

#include "io/diverged_file.h"
#include "log/segment_format.h"
#include "log/segment_replay.h"
#include "raft/history.h"

namespace spantree {
namespace {

// The marker of a rename is this prefix and the files' new suffix.
constexpr std::string_view kRenameMarkerPrefix = "renaming-to";
constexpr const char* kRestoreMarkerName = "restoring";

// True for "snapshot.diverged", but not for "snapshot.2.diverged".
bool IsOfFirstDivergedLog(std::string_view name) {
  return name.ends_with(kDivergedSuffix) && name.find('.') == name.size() - kDivergedSuffix.size();
}

std::string RemoveDivergedSuffix(const std::string& name) {
  return name.substr(0, name.size() - kDivergedSuffix.size());
}

// The files of the first diverged log under their original names, for ReplayLog.
class DivergedLogView final : public FileSystem {
 public:
  explicit DivergedLogView(FileSystem& file_system) : file_system_(file_system) {}

  std::shared_ptr<File> OpenFile(const std::string& name) override {
    return file_system_.OpenFile(name + std::string(kDivergedSuffix));
  }
  std::vector<std::string> ListFiles() override {
    std::vector<std::string> names;
    for (const std::string& name : file_system_.ListFiles()) {
      if (IsOfFirstDivergedLog(name)) names.push_back(RemoveDivergedSuffix(name));
    }
    return names;
  }
  std::shared_ptr<File> CreateFile(const std::string& /*name*/) override { RefuseChange(); }
  void RenameFile(const std::string& /*from*/, const std::string& /*to*/) override {
    RefuseChange();
  }
  void RemoveFile(const std::string& /*name*/) override { RefuseChange(); }
  void SyncDirectory() override {}
  uint64_t GetFreeBytes() override { return 0; }

 private:
  [[noreturn]] static void RefuseChange() { throw IoError("a diverged log is read-only"); }

  FileSystem& file_system_;
};

void RenameMarkedFiles(FileSystem& file_system, const std::string& marker) {
  // A killed process leaves a marker that is visible but not durable.
  file_system.SyncDirectory();
  for (const std::string& name : file_system.ListFiles()) {
    if (marker == kRestoreMarkerName) {
      if (IsOfFirstDivergedLog(name)) file_system.RenameFile(name, RemoveDivergedSuffix(name));
    } else if (!name.ends_with(kDivergedSuffix)) {
      file_system.RenameFile(name, name + marker.substr(kRenameMarkerPrefix.size()));
    }
  }
  file_system.SyncDirectory();
  file_system.RemoveFile(marker);
  file_system.SyncDirectory();
}

}  // namespace

void RenameDivergedLog(FileSystem& file_system) {
  const std::vector<std::string> names = file_system.ListFiles();
  std::string suffix(kDivergedSuffix);
  const auto has_suffix = [&](const std::string& name) { return name.ends_with(suffix); };
  for (int number = 2; std::ranges::any_of(names, has_suffix); ++number) {
    suffix = fmt::format(".{}{}", number, kDivergedSuffix);
  }
  file_system.CreateFile(std::string(kRenameMarkerPrefix) + suffix);
  FinishLogRenames(file_system);
}

void FinishLogRenames(FileSystem& file_system) {
  for (const std::string& name : file_system.ListFiles()) {
    if (name == kRestoreMarkerName || name.starts_with(kRenameMarkerPrefix)) {
      RenameMarkedFiles(file_system, name);
    }
  }
}

bool RestoreMisjudgedLog(FileSystem& file_system, const wire::History& witnessed) {
  if (witnessed.timelines_size() < kMaxTimelineCount || !ListSegmentNumbers(file_system).empty() ||
      file_system.OpenFile(kSnapshotFileName) || file_system.OpenFile(kRepairSnapshotFileName)) {
    return false;
  }
  DivergedLogView view(file_system);
  StoredLog stored = ReplayLog(view, kSnapshotFileName, /*owner=*/std::nullopt).log;
  const RaftLog log(std::move(stored.snapshot), std::move(stored.entries));
  const wire::History history = log.GetHistory(log.GetLastIndex());
  if (log.GetLastIndex() == 0 || !stored.corruption.empty() ||
      GetLastTimeline(history).forced_count() != GetLastTimeline(witnessed).forced_count() ||
      FindLastCompatibleIndex(history, witnessed) < log.GetLastIndex()) {
    return false;
  }
  file_system.CreateFile(kRestoreMarkerName);
  FinishLogRenames(file_system);
  return true;
}

}  // namespace spantree
