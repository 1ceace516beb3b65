#include "log/synced_end.h"

#include "io/temporary_file.h"
#include "log/segment_format.h"

namespace spantree {
namespace {

constexpr size_t kSlotBytes = kFileHeaderBytes + sizeof(SyncedEnd);

}  // namespace

std::optional<SyncedEnd> DecodeSyncedEnd(std::string_view file_bytes) {
  // The slot that remains in a truncated file may be the older one.
  if (file_bytes.size() != 2 * kSlotBytes) return std::nullopt;
  std::optional<SyncedEnd> latest_end;
  for (const size_t offset : {size_t{0}, kSlotBytes}) {
    const std::optional<std::string_view> slot = DecodeFile(file_bytes.substr(offset, kSlotBytes));
    if (!slot) continue;
    const auto end = DecodeStruct<SyncedEnd>(*slot);
    if (!latest_end || end.location > latest_end->location) latest_end = end;
  }
  return latest_end;
}

void SyncedEndWriter::ReplaceSlots(const SyncedEnd& end) {
  const std::string slot = EncodeFile(GetStructBytes(end));
  ReplaceFile(file_system_, kSyncedEndFileName, slot + slot);
  file_ = file_system_.OpenFile(kSyncedEndFileName);
}

void SyncedEndWriter::UpdateSlot(const SyncedEnd& end, bool needs_sync) {
  // After a restart it is unknown which slot is durable.
  if (!file_) return ReplaceSlots(end);
  file_->Write(unsynced_slot_index_ * kSlotBytes, EncodeFile(GetStructBytes(end)));
  if (!needs_sync) return;
  file_->Sync();
  unsynced_slot_index_ ^= 1;
}

}  // namespace spantree
