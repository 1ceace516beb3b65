// Keeps one replica from catching up, while its node stays reachable.
#pragma once

#include "sim_runtime/network.h"

namespace spantree::sim {

// Drops all messages to `service` but those with which it reports that it runs.
inline MessageFilter MakeCatchUpFilter(Address service) {
  return [service](const Envelope& envelope) {
    const wire::Message& message = envelope.message;
    const bool is_dropped = envelope.destination == service &&
                            !message.cluster().has_report_reply() &&
                            !message.cluster().has_boot_probe();
    return is_dropped ? Verdict::kDrop : Verdict::kDeliver;
  };
}

}  // namespace spantree::sim
