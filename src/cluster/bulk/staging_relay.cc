#include "cluster/bulk/staging_relay.h"

namespace spantree {

void StagingRelay::RecordRun(const wire::StagingRequest& request) {
  if (request.version() > run_.version()) run_ = request;
}

const wire::StagingRequest* StagingRelay::FindAnnouncement(Version committed_version) const {
  return run_.version() > 0 && committed_version.value <= run_.base_version() ? &run_ : nullptr;
}

void StagingRelay::RecordProgress(const wire::RunUpdatesRequest& request) {
  if (!request.is_at_base()) return;
  uint64_t& version = staged_versions_[Slot(request.slot())];
  version = std::max(version, request.after_version());
}

wire::StagingReply StagingRelay::ListStagedSlots() const {
  wire::StagingReply reply;
  for (const auto& [slot, version] : staged_versions_) {
    wire::StagingReply::Slot& staged = *reply.add_slots();
    staged.set_slot(slot.value);
    staged.set_version(version);
  }
  return reply;
}

}  // namespace spantree
