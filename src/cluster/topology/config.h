// The tuning options of a node.
#pragma once

#include "log/log_options.h"
#include "rpc/timeouts.h"
#include "shard/link_store.h"

namespace spantree {

struct ClusterOptions {
  Timeouts timeouts;
  LogOptions log;
  SearchMode search_mode = SearchMode::kAutomatic;
  // An epoch takes whole requests until it has this many updates, or more (EpochLimit).
  uint64_t max_epoch_updates = 200'000;
  // The log admits the updates of this many full epochs before it has measured their rate.
  uint64_t burst_backlog_epochs = 2;
  // A forest replica merges a bulk run into its tree in batches of at least this many puts.
  uint64_t min_bulk_batch_updates = 2'000'000;
  // A bulk run that no write has ended gets its epoch after this long without one.
  Duration bulk_idle_timeout = std::chrono::seconds(3);
  // Enough forest replicas lead a cell that each has at most this many shard nodes.
  uint64_t shards_per_cell = 11;
  // Slots merge their certificates in sets with one member per this many cuts of the epoch.
  uint64_t cuts_per_merge_member = 1000;
  // They do so only if that saves their cell from receiving about this many links.
  uint64_t min_merge_saving_links = 100'000;
  // A cell broadcasts a payload to its shards if that saves it from sending this much.
  uint64_t min_broadcast_saving_bytes = 2 << 20;
  // The fan-out of the log in the routing tree (cluster/topology/cell_layout.h).
  uint64_t max_direct_node_count = 64;
  // A replica writes a checkpoint after this many updates, or after `checkpoint_interval` if there
  // has been any.
  uint64_t checkpoint_interval_updates = 8'000'000;
  Duration checkpoint_interval = std::chrono::seconds(60);
  size_t links_per_checkpoint_block = 65'536;
  size_t links_per_export_page = 16'384;
  // A forest or slot replica that is unreachable or cannot checkpoint for this long is replaced.
  Duration replacement_timeout = std::chrono::seconds(60);
  // The memory of a forest replica for recent epochs, which lagging shards and watches read.
  uint64_t history_bytes = 96 << 20;
  // The epochs of this period may exceed a small history_bytes. A shard that finds no history after
  // one round trip could never serve.
  Duration min_history_duration = std::chrono::seconds(1);
  uint64_t max_recent_history_bytes = 32 << 20;  // The limit for the epochs of that period.
  // The splices of older epochs, while slots load.
  uint64_t max_retained_splice_bytes = 64 << 20;
  // Puts are refused while a node uses more than this fraction of its memory.
  double max_memory_utilization = 0.9;
  // The same from this many sites on. The rest of a forest's 2^29 is for the puts in progress.
  uint64_t max_site_count = 500'000'000;
};

}  // namespace spantree
