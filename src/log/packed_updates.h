// The log's shorter form of a request: columns, with the costs as multiples of one power of ten.
// Each byte of a request crosses the network once per log member and forest replica, which limits
// the update rate (journal/bulk-import.md, journal/epoch-bytes.md).
#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "graph/update.h"
#include "graph/update_counts.h"

namespace spantree {

// Returns the payload of a log entry. It depends on `encoded_updates` alone, so that the log
// recognizes a retry.
std::string PackUpdates(std::string encoded_updates);
// The inverse of PackUpdates.
std::string UnpackUpdates(std::string payload);
std::vector<Update> DecodePayload(std::string_view payload);
// Reads only the operations and the link ids of a packed payload.
UpdateCounts CountPayloadUpdates(std::string_view payload, uint32_t slot_count);

}  // namespace spantree
