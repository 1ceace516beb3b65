#include "log/slot_replay.h"

#include <boost/unordered/unordered_flat_map.hpp>

#include "io/slot_checkpoint.h"

namespace spantree {

void ReadSlotUpdates(LogClient& log, Lifetime& lifetime, Slot slot, Version after_version,
                     Version through_version, const Callback<EncodedUpdates>& callback,
                     const EncodedUpdates& earlier_updates) {
  if (after_version == through_version) return callback(earlier_updates);
  const ReadRequest request{
      .after_version = after_version, .through_version = through_version, .filter = slot};
  log.Read(request, lifetime.Guard([=, &log, &lifetime](const Result<ReadResult>& records) {
    // INVALID_ARGUMENT: `after_version` is not a request boundary of the log.
    if (!records && (records.error().code == wire::HISTORY_TRUNCATED ||
                     records.error().code == wire::INVALID_ARGUMENT)) {
      return callback(records.error());
    }
    Version version = after_version;
    if (records) {
      for (const UpdateRecord& record : records->updates) {
        *earlier_updates += record.encoded_updates;
        version = record.version;
      }
    }
    ReadSlotUpdates(log, lifetime, slot, version, through_version, callback, earlier_updates);
  }));
}

void ReplaySlot(CheckpointReader* checkpoint, Slot slot, std::string_view encoded_updates,
                const std::function<void(std::span<const Link>)>& sink) {
  const std::vector<Update> updates = DecodeUpdates(encoded_updates);
  boost::unordered_flat_map<LinkId, std::optional<Link>> updated_links;
  for (const Update& update : updates) updated_links.try_emplace(update.link.id);
  while (const std::optional<std::string> block =
             checkpoint ? checkpoint->ReadBlock() : std::nullopt) {
    CheckSlotBlock(slot, *block);
    std::vector<Link> links = DecodeArray<Link>(*block);
    std::erase_if(links, [&](const Link& link) {
      const auto entry = updated_links.find(link.id);
      if (entry != updated_links.end()) entry->second = link;
      return entry != updated_links.end();
    });
    sink(links);
  }
  for (const Update& update : updates) ApplyUpdate(update, updated_links[update.link.id]);
  std::vector<Link> links;
  for (const Update& update : updates) {
    if (const auto link = std::exchange(updated_links[update.link.id], {})) links.push_back(*link);
  }
  sink(links);
}

}  // namespace spantree
