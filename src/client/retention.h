// Determines after a failure whether the cluster still has the updates that it has acknowledged.
#pragma once

#include "client/client_options.h"

namespace spantree {

enum class Retention : uint8_t {
  kRetained,
  kLost,     // A restore, a recovery or a new cluster may lack any of the updates.
  kUnknown,  // The log's majority has not answered.
};

// `version` is that of a write or a staged request in the cluster `cluster_id`. Blocks for a few
// seconds if no node responds.
Retention CheckRetention(ClientOptions options, Version version,
                         std::optional<uint64_t> cluster_id);

}  // namespace spantree
