#include "cluster/control/membership_store.h"

#include "cluster/control/join_protocol.h"
#include "cluster/control/membership_file.h"
#include "io/disk_task.h"
#include "io/logging.h"

namespace spantree {
namespace {

constexpr Duration kWarningInterval = std::chrono::seconds(10);
constexpr Duration kConfirmationRetryDelay = std::chrono::milliseconds(50);

}  // namespace

MembershipStore::MembershipStore(ServiceContext& service, NodeContext& context)
    : service_(service), context_(context) {
  StartScrubber();
}

void MembershipStore::StartScrubber() {
  const auto create_step = [this]() -> Scrubber::Step {
    return [&files = service_.runtime().GetFileSystem(), has_map = HasStoredMap(),
            has_history = has_history_file_] {
      if (has_map) VerifyMembershipFiles(files);
      if (has_history) VerifyHistoryFile(files);
      return std::nullopt;
    };
  };
  const auto handle_corruption = [this](const std::string& cause) {
    LogWarning(service_.runtime(), "the scrub found in gateway/ that {}; rewriting it from memory",
               cause);
    has_corrupt_file_ = true;
    StartScrubber();
  };
  scrubber_.emplace(service_.runtime(), context_.options.checkpoint_interval, create_step,
                    handle_corruption);
}

void MembershipStore::StoreChanges() {
  StoreOutages();
  if (is_storing_) return;
  const Witness& witness = context_.witness;
  const auto placement = witness.is_confirmed() ? context_.map.GetPlacement() : nullptr;
  const uint64_t reset_count = witness.reset_count();
  const wire::History history = witness.GetHistory();
  const bool has_new_map = placement != stored_placement_;
  // After a failed rewrite, the next pass finds the damage again.
  const bool rewrites_files = std::exchange(has_corrupt_file_, false);
  if (!has_new_map && !rewrites_files &&
      history.SerializeAsString() == stored_history_.SerializeAsString()) {
    return;
  }

  is_storing_ = true;
  const bool is_restored_copy = context_.is_restored_copy && !placement;
  const bool writes_map = placement && (has_new_map || rewrites_files);
  // The first write of a boot replaces a history file that is damaged, or marks a copy.
  const bool writes_history = !has_new_map || !stored_placement_ || rewrites_files;
  RunDiskTask<std::monostate>(
      service_.runtime(), wire::DISK_FULL,
      [=, &files = service_.runtime().GetFileSystem(), node = service_.node(),
       first_release_revision = context_.witness.first_release().GetMapRevision()] {
        if (writes_map) {
          WriteMembership(files, {.node = node,
                                  .placement = *placement,
                                  .history = history,
                                  .first_release_revision = first_release_revision});
        }
        if (writes_history) WriteHistoryFile(files, history, is_restored_copy);
        return std::monostate();
      },
      [=, this](const Result<std::monostate>& result) {
        is_storing_ = false;
        has_failed_state_write_ = !result;
        if (!result) return LogWriteFailure(result.error());
        stored_placement_ = placement;
        stored_history_ = history;
        has_history_file_ |= writes_history;
        stored_reset_count_ = reset_count;
        if (has_new_map && !FindNode(*placement, service_.node())) ConfirmRemoval();
      });
}

// If the exit's timeout precedes the reply, the WitnessTable may count this node as if it were
// down.
void MembershipStore::ConfirmRemoval() {
  is_confirming_removal_ = true;
  wire::Message request;
  AddMembership(request).mutable_removal_confirmation()->set_node(service_.node());
  service_.log().CallLeader(
      std::move(request), CallKind::kRepeatable, [this](const Result<wire::Message>& reply) {
        is_confirming_removal_ = !reply;
        if (!reply)
          service_.runtime().Schedule(kConfirmationRetryDelay, [this] { ConfirmRemoval(); });
      });
}

void MembershipStore::StoreOutages() {
  const std::string outages = context_.status.GetOutages();
  if (outages == stored_outages_ && !has_failed_outage_write_) return;
  if (std::exchange(is_storing_outages_, true)) return;
  RunDiskTask<std::monostate>(
      service_.runtime(), wire::DISK_FULL,
      [outages, &files = service_.runtime().GetFileSystem()] {
        WriteOutageFile(files, outages);
        return std::monostate();
      },
      [this, outages](const Result<std::monostate>& result) {
        is_storing_outages_ = false;
        has_failed_outage_write_ = !result;
        if (!result) return LogWriteFailure(result.error());
        stored_outages_ = outages;
      });
}

void MembershipStore::LogWriteFailure(const Error& error) {
  const TimePoint now = service_.runtime().GetTime();
  if (now < next_warning_time_) return;
  next_warning_time_ = now + kWarningInterval;
  LogWarning(service_.runtime(), "cannot store the cluster state: {}", error.message);
}

// The stamp of a linearizable reply covers every earlier commit, and the next report reply has a
// map that is at least as recent.
void MembershipStore::ConfirmWitness() {
  if (context_.witness.is_confirmed()) return;
  if (confirmation_ == Confirmation::kNotStarted) {
    confirmation_ = Confirmation::kReadingBounds;
    service_.log().ReadBounds([this](const Result<LogBounds>& bounds) {
      confirmation_ = bounds ? Confirmation::kAwaitingMap : Confirmation::kNotStarted;
    });
  } else if (confirmation_ == Confirmation::kAwaitingMap &&
             FindNode(service_.placement(), service_.node())) {
    context_.witness.MarkConfirmed();
    StoreChanges();
  }
}

bool MembershipStore::HasStorageFailure() const {
  return has_failed_state_write_ || has_failed_outage_write_ ||
         service_.runtime().GetFileSystem().GetActivity().IsStalled();
}

void MembershipStore::FillReport(wire::ServiceReport& report) const {
  report.set_has_storage_failure(HasStorageFailure());
  // The indexes of a replaced history say nothing about the current one.
  if (!stored_placement_ || stored_reset_count_ != context_.witness.reset_count()) return;
  wire::StoredEvidence& evidence = *report.mutable_stored_evidence();
  evidence.set_commit_index(stored_history_.last_position().index());
  evidence.set_placement_revision(stored_placement_->revision());
  evidence.set_next_node_id(stored_placement_->next_node_id());
}

}  // namespace spantree
