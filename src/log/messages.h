// Conversions between the log's interface types and its messages.
#pragma once

#include "log/log_client.h"

namespace spantree {

inline LogBounds DecodeBounds(const wire::LogBounds& bounds) {
  return {Version(bounds.truncated_version()),
          Epoch(bounds.truncated_epoch()),
          Version(bounds.last_version()),
          Epoch(bounds.last_epoch()),
          Version(bounds.last_epoch_version()),
          Version(bounds.observable_version()),
          bounds.forced_recovery_count(),
          Version(bounds.base_version()),
          Version(bounds.restored_version()),
          Epoch(bounds.base_epoch()),
          LostVersions(bounds.lost_versions()),
          Epoch(bounds.first_release_recovery().epoch()),
          Version(bounds.first_release_recovery().version()),
          bounds.placement_revision()};
}

inline wire::Message MakeHintMessage(const wire::LeaderHint& hint) {
  wire::Message message;
  *message.mutable_log()->mutable_leader_hint() = hint;
  return message;
}

inline Error MakeRejoiningError(const Runtime& runtime) {
  return {wire::UNAVAILABLE,
          fmt::format("the log on node {} is catching up", runtime.GetAddress().node)};
}

inline Error MakeStalledQuorumError(const std::vector<NodeId>& stalled_members) {
  return {wire::UNAVAILABLE,
          fmt::format(
              "no majority of log members can store an entry: the disks of nodes {} are stalled",
              fmt::join(stalled_members, ", "))};
}

inline Error MakeRestoreError(Version version, Version restored_version) {
  return {wire::UNAVAILABLE,
          fmt::format("the cluster is at version {} and serves from version {} on: a "
                      "recovery awaits its first epoch, or a restore is incomplete; if `spantree "
                      "restore` has stopped, repeat it",
                      version, restored_version)};
}

// Tells a client to try the leader in `hint`.
inline wire::Message MakeRedirect(const wire::LeaderHint& hint, bool is_outcome_unknown) {
  wire::Message message;
  wire::Redirect& redirect = *message.mutable_log()->mutable_redirect();
  *redirect.mutable_hint() = hint;
  redirect.set_is_outcome_unknown(is_outcome_unknown);
  return message;
}

}  // namespace spantree
