// The replicated state machine: a deterministic function of a log prefix. It reads no option and
// no clock, so members with different options still agree.
#pragma once

#include <map>
#include <vector>

#include "graph/update.h"
#include "log/catalog.h"
#include "log/entry.h"

namespace spantree {

// The number of requests that a session may have in flight, and whose results it retains.
inline constexpr uint64_t kSessionWindow = 32;
// Leaves 2^50 versions that a JSON number holds exactly.
inline constexpr uint64_t kMaxBaseVersion = (uint64_t{1} << 53) - (uint64_t{1} << 50);

struct AppliedWrite {
  VersionRange versions;
  uint64_t payload_hash = 0;
};

struct Session {
  // Returns null unless `sequence` is among the last kSessionWindow applied ones.
  const AppliedWrite* FindWrite(uint64_t sequence) const;

  uint64_t last_sequence = 0;
  Duration last_use{0};                     // In log time.
  std::vector<AppliedWrite> recent_writes;  // The last one has last_sequence.
};

class LogState {
 public:
  explicit LogState(const Snapshot& snapshot);

  // `entry` follows last_header().
  void Apply(const Entry& entry);
  std::shared_ptr<const Snapshot> MakeSnapshot() const;

  const EntryHeader& last_header() const { return last_header_; }
  const Catalog& catalog() const { return catalog_; }
  const std::map<SessionId, Session>& sessions() const { return sessions_; }
  const wire::Placement& placement() const { return placement_; }
  uint64_t last_delta_hash() const { return last_delta_hash_; }
  Version truncated_version() const { return truncated_version_; }
  Epoch truncated_epoch() const { return truncated_epoch_; }
  const wire::Restore& restore() const { return restore_; }
  Version GetRestoredVersion() const {
    return Version(restore_.base_version() + restore_.update_count());
  }
  wire::LogBounds GetBounds() const;

 private:
  void RecordWrite(const EntryHeader& header);
  void ApplyCommand(const Entry& entry);
  void ApplyRestore(const wire::Restore& restore);

  EntryHeader last_header_;
  Catalog catalog_;
  std::map<SessionId, Session> sessions_;
  wire::Placement placement_;
  wire::LogMembers members_;
  wire::Restore restore_;
  uint64_t last_delta_hash_ = 0;
  uint64_t forced_recovery_count_ = 0;
  // A snapshot implies its own truncation point, and the entry that allowed it comes after it.
  Version truncated_version_;
  Epoch truncated_epoch_;
};

}  // namespace spantree
