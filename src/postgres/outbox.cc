#include "postgres/outbox.h"

#include <boost/unordered/unordered_flat_set.hpp>
#include <ranges>

#include "graph/check.h"
#include "postgres/sync_log.h"

namespace spantree::postgres {

Outbox::Outbox(Connection& connection, const SyncOptions& options, SyncState state,
               ServiceWriter& writer)
    : connection_(connection),
      writer_(writer),
      schema_(options.GetObjectName()),
      max_request_update_count_(options.max_request_update_count),
      state_(std::move(state)) {}

bool Outbox::Resume() {
  if (writer_.offset() == state_.base_offset) return SendChunksAfter(state_.base_chunk_number);
  const std::optional<SyncOffset> offset = SyncOffset::Parse(writer_.offset());
  if (!offset || offset->chunk_number <= state_.base_chunk_number || offset->lsn < state_.end_lsn) {
    return false;
  }
  return offset->chunk_number == state_.last_chunk_number || SendChunksAfter(offset->chunk_number);
}

// Only a transaction that writes waits for the standbys.
void Outbox::AwaitSynchronousStandbys() {
  connection_.Execute(
      fmt::format("SET LOCAL synchronous_commit = on; UPDATE {}.state SET owner = owner WHERE {}",
                  schema_, kHasSynchronousStandbys));
}

void Outbox::BeginCopy() {
  is_copy_ = true;
  ClearTable(connection_, schema_ + ".copy_outbox");
  // A database that has lost transactions must not reuse their numbers.
  if (const std::optional<SyncOffset> offset = SyncOffset::Parse(writer_.offset())) {
    state_.last_chunk_number = std::max(state_.last_chunk_number, offset->chunk_number);
  }
}

void Outbox::Begin() {
  if (!std::exchange(is_open_, true))
    connection_.Execute("BEGIN; SET LOCAL synchronous_commit = on");
}

void Outbox::AddUpdate(const Update& update) {
  updates_.push_back(update);
  if (updates_.size() < 2 * max_request_update_count_) return;
  RemoveOverwrittenUpdates();
  if (updates_.size() > max_request_update_count_) InsertChunks();
}

void Outbox::Commit(Lsn end_lsn) {
  if (updates_.size() > max_request_update_count_) RemoveOverwrittenUpdates();
  InsertChunks();
  writer_.AwaitWrite();
  state_.base_offset = writer_.offset();
  state_.base_chunk_number = state_.last_chunk_number;
  state_.last_chunk_number += std::exchange(inserted_chunk_count_, 0);
  state_.end_lsn = end_lsn;
  connection_.Execute(fmt::format(R"(
      WITH deletion AS (DELETE FROM {0}.outbox WHERE chunk_number <= $2)
      UPDATE {0}.state
      SET base_offset = $1, base_chunk_number = $2, last_chunk_number = $3, end_lsn = $4)",
                                  schema_),
                      {state_.base_offset, std::to_string(state_.base_chunk_number),
                       std::to_string(state_.last_chunk_number), FormatLsn(end_lsn)});
  connection_.Execute("COMMIT");
  is_open_ = is_copy_ = false;
}

void Outbox::SendLastTransaction() {
  if (!SendChunksAfter(state_.base_chunk_number)) {
    throw TransientError(fmt::format("rows of {}.outbox have been deleted", schema_));
  }
}

// Keeps a transaction atomic that changes few links many times, such as a TRUNCATE and a reload.
void Outbox::RemoveOverwrittenUpdates() {
  if (inserted_chunk_count_ > 0) return;
  boost::unordered_flat_set<uint64_t, ClientIdHash> link_ids;
  std::vector<Update> last_updates;
  for (const Update& update : std::views::reverse(updates_)) {
    if (link_ids.insert(update.link.id.value).second) last_updates.push_back(update);
    if (last_updates.size() > max_request_update_count_) return;
  }
  updates_.assign(last_updates.rbegin(), last_updates.rend());
}

// A transaction without updates gets an empty chunk, whose number the offset can name.
void Outbox::InsertChunks() {
  for (std::span rest(updates_); !rest.empty() || inserted_chunk_count_ == 0;) {
    const size_t count = std::min({rest.size(), kUpdatesPerBatch, max_request_update_count_});
    ++inserted_chunk_count_;
    connection_.ExecuteWithBytes(
        fmt::format("INSERT INTO {}.{} VALUES ({}, {}, $1)", schema_,
                    is_copy_ ? "copy_outbox" : "outbox",
                    state_.last_chunk_number + inserted_chunk_count_, count),
        EncodeUpdates(rest.first(count)));
    rest = rest.subspan(count);
  }
  updates_.clear();
}

bool Outbox::SendChunksAfter(uint64_t chunk_number) {
  const SqlRows totals = connection_.Execute(
      fmt::format("SELECT count(*), coalesce(sum(update_count), 0), coalesce(max(update_count), 0) "
                  "FROM {}.outbox WHERE chunk_number > {}",
                  schema_, chunk_number));
  const uint64_t chunk_count = totals.GetInteger(0, 0);
  const uint64_t update_count = totals.GetInteger(0, 1);
  if (chunk_number + chunk_count != state_.last_chunk_number) return false;
  // An offset cannot name a part of a chunk.
  if (totals.GetInteger(0, 2) > max_request_update_count_) {
    throw CopyRequiredError("--batch-rows is lower than the size of a pending request");
  }
  const bool is_atomic = update_count <= max_request_update_count_;
  if (!is_atomic) {
    LogProgress("storing the {} updates before LSN {} in {} requests, since one holds at most {}",
                update_count, FormatLsn(state_.end_lsn), chunk_count, max_request_update_count_);
  }
  while (chunk_number < state_.last_chunk_number) {
    const uint64_t first_number = chunk_number + 1;
    chunk_number = is_atomic ? state_.last_chunk_number : first_number;
    const SqlRows chunks = connection_.QueryBytes(fmt::format(
        "SELECT updates FROM {}.outbox WHERE chunk_number BETWEEN {} AND {} ORDER BY chunk_number",
        schema_, first_number, chunk_number));
    if (first_number + chunks.GetRowCount() != chunk_number + 1) return false;
    std::vector<Update> updates;
    for (int row = 0; row < chunks.GetRowCount(); ++row) {
      ValidateEncodedUpdates(chunks.GetText(row, 0));
      AppendDecodedUpdates(chunks.GetText(row, 0), updates);
    }
    writer_.StartWrite(std::move(updates), chunk_number, state_.end_lsn,
                       chunk_number == state_.last_chunk_number);
  }
  return true;
}

}  // namespace spantree::postgres
