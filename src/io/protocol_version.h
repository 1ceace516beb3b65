// A protocol version stands for a set of peer messages and file formats. A program supports a range
// of them, and a cluster has one active version, which never decreases.
//
// A node exits before it handles a message of a version that its program lacks. It stores the
// active version in its data directory before its next write to any other file. So neither a
// service nor a directory ever gets data of a version that its program lacks.
#pragma once

#include <atomic>
#include <chrono>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <string>

namespace spantree {

// The first version with ranges. Files and messages that name no version have this one.
inline constexpr uint32_t kFirstNegotiatedProtocol = 6;

struct ProtocolRange {
  uint32_t min_version = kFirstNegotiatedProtocol;
  uint32_t max_version = min_version;

  bool Contains(uint32_t version) const { return min_version <= version && version <= max_version; }
  bool Overlaps(ProtocolRange other) const {
    return Contains(other.min_version) || other.Contains(min_version);
  }
  friend bool operator==(const ProtocolRange&, const ProtocolRange&) = default;
};

// Those of this program.
ProtocolRange GetSupportedProtocols();
// "protocol version 6" or "protocol versions 6 to 7".
std::string FormatProtocols(ProtocolRange range);
// Returns why `subject`, which has `version`, is unusable for a program with `supported`, or else
// nullopt.
std::optional<std::string> DescribeUnsupportedProtocol(std::string_view subject, uint32_t version,
                                                       ProtocolRange supported);
// Throws that description as an InputError.
void CheckProtocolSupport(std::string_view subject, uint32_t version,
                          ProtocolRange supported = GetSupportedProtocols());

// The protocol versions of one node. Thread-safe.
class ProtocolState {
 public:
  using Clock = std::chrono::steady_clock;
  // Blocks until the version is durable, or throws.
  using VersionStore = std::function<void(uint32_t version)>;

  explicit ProtocolState(
      ProtocolRange supported = {}, uint32_t stored_version = kFirstNegotiatedProtocol,
      VersionStore store_version = [](uint32_t) {})
      : supported_(supported),
        store_version_(std::move(store_version)),
        active_version_(stored_version),
        stored_version_(stored_version) {}

  ProtocolRange supported() const { return supported_; }
  // A message or file format of version N may be produced only if this is at least N.
  uint32_t active_version() const { return active_version_; }
  // The cluster has activated `version`. Never blocks. Throws InputError, which ends the node, if
  // the program does not support `version`.
  void RaiseVersion(uint32_t version);
  // Call it before each write to a file. Blocks once per upgrade, until the active version is
  // durable. Throws IoError, and the next call then tries again.
  void StoreVersion();

  // A connection of `peer`, which supports `peer_range`, has been refused.
  void RecordMismatch(std::string_view peer, ProtocolRange peer_range,
                      Clock::time_point now = Clock::now());
  // Describes a recent one, with the remedy.
  std::optional<std::string> DescribeMismatch(Clock::time_point now = Clock::now()) const;

 private:
  const ProtocolRange supported_;
  const VersionStore store_version_;
  std::mutex store_mutex_;
  std::atomic<uint32_t> active_version_;
  std::atomic<uint32_t> stored_version_;  // Written under `store_mutex_`.
  mutable std::mutex mismatch_mutex_;
  std::string mismatch_;
  Clock::time_point mismatch_expiry_time_;
};

}  // namespace spantree
