// Reads of the sources: the current ones, or for a backup those at an earlier version.
#include "log/sequencer.h"

namespace spantree {
namespace {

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

void Sequencer::HandleSourceQuery(const Caller& caller, const wire::SourceQuery& query) {
  if (query.has_at_version()) return StartSourceReplay(caller, query);
  replies_.ReplyAfterConfirmation(caller, raft_.StartConfirmationRound(),
                                  query.source_name().size(), std::bind_front(FindSources, query));
}

// Like a compaction, it applies the retained entries to the snapshot on another thread.
void Sequencer::StartSourceReplay(const Caller& caller, const wire::SourceQuery& query) {
  if (source_replay_) {
    return rpc_.ReplyWithError(
        caller, {wire::OVERLOADED, "the log leader is reading the sources for another backup"});
  }
  const RaftLog& log = raft_.log();
  const Version version(query.at_version());
  const LogIndex last_index =
      std::max(log.FindFirstIndexAfter(version) - 1, log.GetSnapshotIndex());
  if (log.GetHeader(last_index).version != version) {
    return RefuseFinally(caller,
                         {wire::HISTORY_TRUNCATED,
                          fmt::format("no retained log entry ends at version {}", version)});
  }
  std::vector<Entry> entries = log.CopyEntries(log.GetSnapshotIndex() + 1, SIZE_MAX);
  entries.resize(last_index - log.GetSnapshotIndex());
  source_replay_ = std::make_shared<SourceReplay>(SourceReplay{caller});
  rpc_.runtime().RunInBackground(
      Lane::kIndex,
      [replay = source_replay_, query, snapshot = log.snapshot(), entries = std::move(entries)] {
        LogState state(snapshot);
        for (const Entry& entry : entries) state.Apply(entry);
        replay->reply = FindSources(query, state);
      },
      [replay = source_replay_] { replay->is_complete = true; });
}

// The commit of a new entry proves that the replayed ones are committed, and that none is missing.
void Sequencer::FinishSourceReplay() {
  if (!source_replay_ || !source_replay_->is_complete || raft_.IsTransferringLeadership()) return;
  AppendCommand({});
  replies_.ReplyAfterCommit(source_replay_->caller, std::move(source_replay_->reply));
  source_replay_.reset();
}

}  // namespace spantree
