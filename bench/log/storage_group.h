// The competing design of journal/log-dissemination.md: a majority of one replica group stores a
// payload, and Raft then orders its descriptor. It uses the product's relays, and has no recovery.
#pragma once

#include "config.h"
#include "log/log_client.h"

namespace spantree::log_benchmark {

// Runs as ServiceKind::kShard on each node of a group.
std::unique_ptr<Service> CreateStorageService(Runtime& runtime, const Config& config);

// Passes the descriptor of `request` to `callback` once a majority of `group` has synced it.
void StorePayload(Rpc& rpc, PayloadExchange& exchange, const Config& config, NodeId group,
                  WriteRequest request, const std::function<void(WriteRequest)>& callback);
// Waits for the payloads of the descriptors in `records`, and unpacks them.
void LoadPayloads(PayloadExchange& exchange, const std::vector<UpdateRecord>& records,
                  const std::function<void(bool is_complete)>& callback);

}  // namespace spantree::log_benchmark
