#include "postgres/replication_stream.h"

#include <xxhash.h>

#include <boost/algorithm/hex.hpp>
#include <ranges>

#include "format/fields.h"
#include "graph/check.h"

namespace spantree::postgres {
namespace {

// Bounds the delay of a confirmation and of the thread's end.
constexpr auto kPollTimeout = std::chrono::milliseconds(20);
// The server closes a connection that sends nothing for wal_sender_timeout.
constexpr auto kStatusInterval = std::chrono::milliseconds(500);

// Of the checks whether a transaction has become visible, which usually takes one commit's time.
constexpr auto kMinVisibilityInterval = std::chrono::microseconds(100);

// By then the server has usually processed a status.
constexpr auto kStandbyReplyDelay = std::chrono::milliseconds(40);

// `tuple` may omit values that it shares with `old_tuple`.
uint64_t HashColumns(const Tuple& tuple, const std::optional<Tuple>& old_tuple,
                     std::span<const size_t> indices, uint64_t hash) {
  for (const size_t index : indices) {
    ColumnValue value = tuple.at(index);
    if (value.kind == ColumnValue::Kind::kUnchanged && old_tuple) value = old_tuple->at(index);
    hash = XXH64(value.text.data(), value.text.size(), hash + static_cast<uint64_t>(value.kind));
  }
  return hash;
}

}  // namespace

ReplicationStream::ReplicationStream(const Connection& sibling, const SyncOptions& options,
                                     SourceTable table, const std::atomic<Lsn>& durable_lsn)
    : connection_(sibling.OpenSibling(Connection::Mode::kReplication)),
      sql_connection_(sibling.OpenSibling()),
      table_(std::move(table)),
      durable_lsn_(durable_lsn),
      queue_(durable_lsn, std::min(options.max_request_update_count, kUpdatesPerBatch)) {
  for (size_t field = 0; field < kLinkFieldCount; ++field) {
    const SqlRows name =
        sql_connection_.Execute("SELECT encode(convert_to($1, getdatabaseencoding()), 'hex')",
                                {table_.format.columns[field]});
    encoded_columns_[field] = boost::algorithm::unhex(std::string(name.GetText(0, 0)));
  }
  connection_.DisableTextConversion();
  connection_.Execute(fmt::format(
      "START_REPLICATION SLOT {0} LOGICAL {1} (proto_version '1', publication_names '{0}')",
      options.GetObjectName(), FormatLsn(durable_lsn)));
  thread_ = std::jthread(std::bind_front(&ReplicationStream::ReceiveMessages, this));
}

void ReplicationStream::ReceiveMessages(const std::stop_token& stop_token) try {
  stop_token_ = stop_token;
  while (!stop_token.stop_requested()) {
    SendStatusIfDue();
    connection_.ReceiveCopyData(kPollTimeout, [this](std::string_view bytes) {
      std::visit([this](const auto& message) { HandleMessage(message); },
                 DecodeReplicationMessage(bytes));
    });
  }
} catch (const std::exception&) {
  // The consumer may be blocked in a write to the service, and destroy this object much later.
  connection_.Close();
  queue_.Fail(std::current_exception());
}

void ReplicationStream::HandleMessage(const KeepaliveMessage& message) {
  if (is_in_transaction_) return;
  batch_.end_lsn = message.sent_lsn;
  PushBatch();
}

// The server sends a transaction when its commit record is flushed. It becomes visible later, after
// the synchronous standbys have confirmed it.
void ReplicationStream::HandleMessage(const BeginMessage& message) {
  for (auto delay = kMinVisibilityInterval; !snapshot_.IsVisible(message.transaction_id);) {
    snapshot_ = TransactionSnapshot::Read(sql_connection_);
    if (snapshot_.IsVisible(message.transaction_id)) break;
    if (stop_token_.stop_requested()) throw TransientError("the replication stream is closed");
    SendStatusIfDue();
    std::this_thread::sleep_for(delay);
    delay = std::min<std::chrono::microseconds>(2 * delay, kPollTimeout);
  }
  is_in_transaction_ = true;
}

void ReplicationStream::HandleMessage(const CommitMessage& message) {
  if (!row_errors_.empty()) throw InputError(row_errors_.begin()->second.message);
  is_in_transaction_ = false;
  batch_.end_lsn = message.end_lsn;
  PushBatch();
}

void ReplicationStream::HandleMessage(const RelationMessage& message) {
  if (!table_.relation_names.contains(message.relation)) return;
  RelationLayout& layout = layouts_[message.relation];
  const uint64_t previous_identity_layout = layout.identity_layout;
  layout = {.identity_layout = message.relation};
  for (size_t index = 0; index < message.columns.size(); ++index) {
    const RelationMessage::Column& column = message.columns[index];
    if (!column.is_in_replica_identity) continue;
    layout.identity_indices.push_back(index);
    layout.identity_layout =
        XXH64(column.name.data(), column.name.size(), layout.identity_layout + column.type);
  }
  if (layout.identity_layout != previous_identity_layout &&
      std::ranges::count(std::views::values(row_errors_), message.relation, &RowError::relation) >
          0) {
    throw CopyRequiredError("the replica identity has changed while a row was invalid");
  }
  for (size_t field = 0; field < kLinkFieldCount; ++field) {
    const std::string_view name = table_.format.columns[field];
    const auto column =
        std::ranges::find(message.columns, encoded_columns_[field], &RelationMessage::Column::name);
    if (column == message.columns.end()) {
      throw InputError(
          fmt::format("a replicated row has no column {}; run this command once with --recopy",
                      QuoteValue(name)));
    }
    layout.column_indices[field] = column - message.columns.begin();
    if (field == kLinkKey) layout.is_key_in_replica_identity = column->is_in_replica_identity;
  }
}

void ReplicationStream::HandleMessage(const RowMessage& message) {
  CheckRelation(message.relation);
  const RelationLayout& layout = layouts_.at(message.relation);
  const auto select_columns = [&](const std::optional<Tuple>& tuple) -> std::optional<RowValues> {
    if (!tuple) return std::nullopt;
    RowValues values;
    std::ranges::transform(layout.column_indices, values.begin(),
                           [&](size_t index) { return tuple->at(index); });
    return values;
  };
  const std::optional<RowValues> new_row = select_columns(message.new_tuple);
  const std::optional<RowValues> old_row =
      message.is_update && !message.old_tuple ? new_row : select_columns(message.old_tuple);
  if (old_row && !layout.is_key_in_replica_identity) {
    throw InputError(
        fmt::format("a row was changed while the replica identity did not include column {}; "
                    "restore the replica identity, then run this command once with --recopy",
                    QuoteValue(table_.format.columns[kLinkKey])));
  }
  const auto hash_identity = [&](const Tuple& tuple) {
    return HashColumns(tuple, message.old_tuple, layout.identity_indices, layout.identity_layout);
  };
  const uint64_t new_identity = message.new_tuple ? hash_identity(*message.new_tuple) : 0;
  const uint64_t old_identity =
      message.old_tuple ? hash_identity(*message.old_tuple) : new_identity;
  if (old_row) row_errors_.extract(old_identity);

  RowChange change;
  try {
    change = ParseRowChange(table_.format, message.relation, old_row, new_row);
  } catch (const InputError& error) {
    if (row_errors_.size() == kMaxUnresolvedRowCount) throw;
    row_errors_.emplace(new_identity, RowError{message.relation, error.what()});
    RowValues row_without_cost = *new_row;
    row_without_cost[kCost] = {};
    change = ParseRowChange(table_.format, message.relation, old_row, row_without_cost);
  }
  change.identity_layout = layout.identity_layout;
  change.old_identity = old_identity;
  change.new_identity = new_identity;
  batch_.AddChange(std::move(change));
  if (batch_.IsFull()) PushBatch();
}

void ReplicationStream::HandleMessage(const TruncateMessage& message) {
  for (const RelationId relation : message.relations) {
    CheckRelation(relation);
    std::erase_if(row_errors_,
                  [&](const auto& entry) { return entry.second.relation == relation; });
    batch_.AddChange({.relation = relation, .is_truncate = true});
  }
  if (batch_.IsFull()) PushBatch();
}

// Either `table_` is outdated, or another table was added to the publication. A copy corrects both.
void ReplicationStream::CheckRelation(RelationId relation) const {
  if (table_.relation_names.contains(relation)) return;
  throw CopyRequiredError(
      fmt::format("the stream has a change of the relation with OID {}, which was not a part of {}",
                  relation, table_.name));
}

void ReplicationStream::PushBatch() {
  while (!queue_.TryPush(batch_, kPollTimeout) && !stop_token_.stop_requested()) SendStatusIfDue();
  batch_ = {};
}

// synchronous_standby_names may match the connector, as '*' does. The server selects only among the
// clients whose last status has a flushed position, but only that position advances the slot. So it
// is withdrawn at once. It releases no commit, since the real standbys have already reached it.
void ReplicationStream::SendStatusIfDue() {
  const auto now = std::chrono::steady_clock::now();
  const Lsn lsn = durable_lsn_;
  // The server ignores a reply of the real standby between the two messages. A commit causes
  // another.
  if (standby_reply_time_ && now >= *standby_reply_time_) {
    standby_reply_time_.reset();
    sql_connection_.Execute("SELECT pg_logical_emit_message(true, 'spantree', '')");
  }
  if (now >= next_status_time_) {
    next_status_time_ = now + kStatusInterval;
    has_synchronous_standbys_ =
        sql_connection_.Execute(fmt::format("SELECT {}", kHasSynchronousStandbys)).GetBool(0, 0);
  } else if (has_synchronous_standbys_ || lsn == confirmed_lsn_) {
    return;
  }
  const int64_t unix_time_us =
      std::chrono::system_clock::now().time_since_epoch() / std::chrono::microseconds(1);
  std::vector<std::string> messages;
  if (has_synchronous_standbys_) {
    if (lsn != confirmed_lsn_) messages.push_back(EncodeStatusUpdate({lsn, lsn}, unix_time_us));
    messages.push_back(EncodeStatusUpdate({.written_lsn = lsn}, unix_time_us));
    standby_reply_time_ = now + kStandbyReplyDelay;
  } else {
    messages.push_back(EncodeStatusUpdate({lsn, lsn, lsn}, unix_time_us));
  }
  confirmed_lsn_ = lsn;
  connection_.SendCopyData(messages);
}

}  // namespace spantree::postgres
