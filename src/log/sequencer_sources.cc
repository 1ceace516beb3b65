// Reads of the sources: the current ones, or for a backup those at an earlier version.
#include "log/sequencer.h"

namespace spantree {
namespace {

// Each step copies its entries on the log's thread, about 140 bytes each.
constexpr LogIndex kMaxEntriesPerReplayStep = 32'768;

wire::Message FindSources(const wire::SourceQuery& query, const LogState& state) {
  if (const auto error = CheckRestoreIsComplete(state)) return MakeErrorMessage(*error);
  wire::Message message;
  wire::CatalogReply& reply = *message.mutable_log()->mutable_catalog_reply();
  for (const wire::Job* source : state.catalog().job_table().ListSources()) {
    if (query.source_name().empty() || query.source_name() == source->source_name()) {
      *reply.add_sources() = *source;
    }
  }
  return message;
}

}  // namespace

// The updates of an offset may await that epoch, which can take far longer than a call's timeout.
std::optional<Error> Sequencer::CheckOffsetsAreReadable() const {
  if (!bulk_admission_.IsRunAwaitingEpoch()) return std::nullopt;
  return Error{wire::OVERLOADED,
               "source offsets are unavailable until the tree of a bulk run is built"};
}

void Sequencer::HandleSourceQuery(const Caller& caller, const wire::SourceQuery& query) {
  if (query.has_at_version()) return StartSourceReplay(caller, query);
  const auto build_reply = [this, query](const LogState& committed) -> ReplyQueue::ReadReply {
    if (const auto error = CheckOffsetsAreReadable()) return {MakeErrorMessage(*error)};
    ReplyQueue::ReadReply reply{FindSources(query, committed)};
    for (const wire::Job& source : reply.message.log().catalog_reply().sources()) {
      reply.revealed_version =
          std::max(reply.revealed_version, committed.pending_writes().GetJobVersion(source));
    }
    return reply;
  };
  replies_.ReplyAfterConfirmation(caller, raft_.StartConfirmationRound(),
                                  query.source_name().size(), build_reply);
}

// A long replay outlasts the timeout of a call, so a retry continues it or gets its result.
void Sequencer::StartSourceReplay(const Caller& caller, const wire::SourceQuery& query) {
  if (source_replay_ && source_replay_->query.query_id() == query.query_id()) {
    source_replay_->caller = caller;
    return;
  }
  if (source_replay_ && source_replay_->caller) {
    return rpc_.ReplyWithError(
        caller, {wire::OVERLOADED, "the log leader is reading the sources for another backup"});
  }
  const LogIndex last_index = FindFirstIndexAfter(raft_.log(), Version(query.at_version())) - 1;
  source_replay_ = std::make_shared<SourceReplay>(SourceReplay{query, caller, last_index});
  AdvanceSourceReplay();
}

// Like a compaction, it applies the retained entries to the snapshot on another thread.
void Sequencer::AdvanceSourceReplay() {
  if (!source_replay_ || raft_.IsTransferringLeadership()) return;
  SourceReplay& replay = *source_replay_;
  if (replay.is_running || !replay.caller) return;
  if (replay.reply) {
    // The commit of a new entry proves that the replayed ones are committed, and none is missing.
    AppendCommand({});
    replies_.ReplyAfterCommit(*replay.caller, *replay.reply);
    return replay.caller.reset();
  }
  const RaftLog& log = raft_.log();
  const Version version(replay.query.at_version());
  replay.last_index = std::max(replay.last_index, log.GetSnapshotIndex());
  if (GetLogHeader(log, replay.last_index).version != version) {
    RefuseFinally(*replay.caller,
                  {wire::HISTORY_TRUNCATED,
                   fmt::format("no retained log entry ends at version {}", version)});
    return source_replay_.reset();
  }
  std::optional<Snapshot> snapshot;
  if (replay.next_index <= log.GetSnapshotIndex()) {
    snapshot = log.snapshot();
    replay.next_index = log.GetSnapshotIndex() + 1;
  }
  std::vector<Entry> entries(
      std::min(kMaxEntriesPerReplayStep, replay.last_index + 1 - replay.next_index));
  for (Entry& entry : entries) entry = log.GetEntry(replay.next_index++);
  replay.is_running = true;
  rpc_.runtime().RunInBackground(
      Lane::kIndex,
      [task = source_replay_, snapshot = std::move(snapshot), entries = std::move(entries)] {
        LogState& state = snapshot ? task->state.emplace(*snapshot) : task->state.value();
        for (const Entry& entry : entries) state.Apply(entry);
        if (state.last_header().index < task->last_index) return;
        task->reply = FindSources(task->query, state);
        task->state.reset();
      },
      [task = source_replay_] { task->is_running = false; });
}

}  // namespace spantree
