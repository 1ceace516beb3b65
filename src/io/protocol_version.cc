#include "io/protocol_version.h"

#include <fmt/format.h>

#include "graph/check.h"

namespace spantree {
namespace {

// A refused peer connects again many times within this.
constexpr std::chrono::seconds kMismatchLifetime(5);

}  // namespace

std::string FormatProtocols(ProtocolRange range) {
  return range.min_version == range.max_version
             ? fmt::format("protocol version {}", range.min_version)
             : fmt::format("protocol versions {} to {}", range.min_version, range.max_version);
}

std::optional<std::string> DescribeUnsupportedProtocol(std::string_view subject, uint32_t version,
                                                       ProtocolRange supported) {
  if (supported.Contains(version)) return std::nullopt;
  return fmt::format("{} has protocol version {}, but this program supports only {}; {}", subject,
                     version, FormatProtocols(supported),
                     version > supported.max_version
                         ? "use a later release, since a finalized upgrade cannot be rolled back"
                         : "first upgrade to a release that supports both, and finalize that");
}

void CheckProtocolSupport(std::string_view subject, uint32_t version, ProtocolRange supported) {
  if (const auto cause = DescribeUnsupportedProtocol(subject, version, supported)) {
    throw InputError(*cause);
  }
}

void ProtocolState::RaiseVersion(uint32_t version) {
  uint32_t previous_version = active_version_;
  if (version <= previous_version) return;
  CheckProtocolSupport("the cluster", version, supported_);
  while (previous_version < version &&
         !active_version_.compare_exchange_weak(previous_version, version)) {
  }
}

void ProtocolState::StoreVersion() {
  const uint32_t version = active_version_;
  if (version <= stored_version_) return;
  const std::lock_guard lock(store_mutex_);
  if (version <= stored_version_) return;
  store_version_(version);
  stored_version_ = version;
}

void ProtocolState::RecordMismatch(std::string_view peer, ProtocolRange peer_range,
                                   Clock::time_point now) {
  const std::lock_guard lock(mismatch_mutex_);
  mismatch_expiry_time_ = now + kMismatchLifetime;
  mismatch_ = fmt::format(
      "protocol version mismatch: {} supports {}, and this node {}; {}", peer,
      FormatProtocols(peer_range), FormatProtocols(supported_),
      peer_range.min_version < kFirstNegotiatedProtocol
          ? "releases before 0.2.0 have no rolling upgrade, so stop all of their nodes and start "
            "them with this release"
          : "run releases with a common version on all nodes");
}

std::optional<std::string> ProtocolState::DescribeMismatch(Clock::time_point now) const {
  const std::lock_guard lock(mismatch_mutex_);
  return now < mismatch_expiry_time_ ? std::optional(mismatch_) : std::nullopt;
}

}  // namespace spantree
