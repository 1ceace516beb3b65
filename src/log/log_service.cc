#include "log/log_service.h"

#include "io/diverged_file.h"
#include "io/logging.h"
#include "log/diverged_log.h"
#include "log/messages.h"
#include "log/replica.h"

namespace spantree {
namespace {

// The next recovery runs after these two, on the same lane.
void StartRenamingDivergedLog(Runtime& runtime) {
  LogWarning(runtime, "the log belongs to another history; its files get the suffix {}",
             kDivergedSuffix);
  runtime.RunInBackground(
      Lane::kUrgentDisk, [&files = runtime.GetFileSystem()] { RenameDivergedLog(files); }, [] {});
}

void StartFinishingRenames(Runtime& runtime, const Witness& witness) {
  const auto rename_files = [&files = runtime.GetFileSystem(), address = runtime.GetAddress(),
                             history = witness.GetHistory()] {
    FinishLogRenames(files);
    if (RestoreMisjudgedLog(files, history)) {
      WriteLogLine(Severity::kWarning, address,
                   "the files log/*.diverged belong to this history, and are the log again");
    }
  };
  runtime.RunInBackground(Lane::kUrgentDisk, rename_files, [] {});
}

}  // namespace

LogService::LogService(Rpc& rpc, FailureMonitor& failure_monitor, Witness& witness,
                       RecoveryAuthority& authority, wire::LogMembers known_members,
                       std::vector<Address> subscribers, const LogOptions& options)
    : context_(std::make_unique<ReplicaContext>(ReplicaContext{rpc, failure_monitor, witness,
                                                               authority, std::move(known_members),
                                                               std::move(subscribers), options})) {
  // Corruption found while running is repaired as it is after a restart: recovery keeps the valid
  // prefix, and the member rejoins.
  context_->restart_replica = [this](LogValidity validity) {
    if (validity == LogValidity::kDiverged) StartRenamingDivergedLog(context_->rpc.runtime());
    StartReplica();
  };
  StartFinishingRenames(rpc.runtime(), witness);
  StartReplica();
}

LogService::~LogService() = default;

void LogService::StartReplica(bool erases_log) {
  Runtime& runtime = context_->rpc.runtime();
  context_->known_members = GetMembers();
  // A replica that is replaced within a process has found its log invalid, so it must rejoin.
  if (replica_ && context_->options.resume_token_store) {
    context_->options.resume_token_store->StoreTokens({});
  }
  replica_.reset();
  disk_ = std::make_unique<LogDisk>(runtime, context_->options, context_->witness.cluster_id());
  disk_->Recover(erases_log, [this](StoredLog stored) {
    replica_ = std::make_unique<Replica>(*context_, *disk_, std::move(stored));
  });
}

void LogService::HandleMessage(const Caller& caller, wire::LogMessage message) {
  if (replica_) {
    replica_->HandleMessage(caller, std::move(message));
  } else if (message.has_read_request()) {
    context_->rpc.ReplyWithError(caller, MakeRejoiningError(context_->rpc.runtime()));
  } else if (caller.request_id != 0) {
    context_->rpc.Reply(caller, MakeRedirect({}, /*is_outcome_unknown=*/true));
  }
}

void LogService::UpdateMembers(const wire::LogMembers& members) {
  if (members.revision() > context_->known_members.revision()) context_->known_members = members;
  // A diverged log is renamed, not erased.
  if (!replica_ || !replica_->CheckHistory()) return;
  replica_->UpdateKnownMembers();
  // With a leader it may be a learner again, in a later list that it has not yet received.
  const Raft& raft = replica_->raft();
  if (raft.log().GetLastIndex() > 0 && !raft.leader() &&
      raft.IsRemovedSince(raft.GetMembers().revision())) {
    LogInfo(context_->rpc.runtime(), "no longer a log member; erasing the log");
    StartReplica(/*erases_log=*/true);
  }
}

void LogService::RepairScrubbedFiles() {
  if (replica_) replica_->RepairScrubbedFiles();
}

bool LogService::IsServingLeader() const { return replica_ && replica_->IsServingLeader(); }

void LogService::RedirectToLeader(const Caller& caller) {
  const wire::LeaderHint hint = replica_ ? MakeLeaderHint(replica_->raft()) : wire::LeaderHint();
  context_->rpc.Reply(caller, MakeRedirect(hint, /*is_outcome_unknown=*/false));
}

LogBounds LogService::GetBounds() const {
  return replica_ ? DecodeBounds(replica_->committed().GetBounds()) : LogBounds();
}

const wire::Placement& LogService::GetPlacement() const {
  return replica_ ? replica_->committed().placement() : wire::Placement::default_instance();
}

const wire::LogMembers& LogService::GetMembers() const {
  return replica_ ? replica_->raft().GetCommittedMembers() : context_->known_members;
}

LogStatus LogService::GetStatus() const {
  return replica_ ? replica_->GetStatus() : LogStatus{"rejoining"};
}

void LogService::ProposePlacement(wire::Placement placement, uint64_t base_revision) {
  if (!replica_) return;
  replica_->UseSequencer([&](Sequencer& sequencer) {
    sequencer.ProposePlacement(std::move(placement), base_revision);
  });
}

void LogService::ProposeTruncation(Version version, Epoch epoch, uint64_t placement_revision) {
  if (!replica_) return;
  replica_->UseSequencer([&](Sequencer& sequencer) {
    sequencer.ProposeTruncation(version, epoch, placement_revision);
  });
}

void LogService::SetLogRetained(bool is_retained) {
  if (!replica_) return;
  replica_->UseSequencer([&](Sequencer& sequencer) { sequencer.SetLogRetained(is_retained); });
}

void LogService::SetWriteRefusal(std::optional<Error> refusal) {
  if (!replica_) return;
  replica_->UseSequencer(
      [&](Sequencer& sequencer) { sequencer.SetWriteRefusal(std::move(refusal)); });
}

void LogService::SetOutageRefusal(std::optional<Error> refusal) {
  if (!replica_) return;
  replica_->UseSequencer(
      [&](Sequencer& sequencer) { sequencer.SetOutageRefusal(std::move(refusal)); });
}

void LogService::ChangeMembers(const std::vector<NodeId>& target, uint32_t max_lost_disk_count) {
  if (!replica_) return;
  replica_->UseRaft(
      [&](Raft& raft) { raft.ChangeMembers({target.begin(), target.end()}, max_lost_disk_count); });
}

void LogService::SetWitnessedIndex(uint64_t index, uint64_t majority_index) {
  if (replica_)
    replica_->UseRaft([&](Raft& raft) { raft.SetWitnessedIndex(index, majority_index); });
}

void LogService::TransferLeadership(NodeId successor) {
  if (replica_) replica_->UseRaft([&](Raft& raft) { raft.TransferLeadership(successor); });
}

bool LogService::HandOverLeadership() {
  if (!replica_) return false;
  replica_->SetStopping();
  replica_->UseRaft(&Raft::TransferToBestSuccessor);
  return replica_->raft().IsHandOverPending();
}

bool LogService::HandOverToken() {
  if (!replica_) return false;
  replica_->StartTokenHandOver();
  return replica_->raft().IsTokenHandOverPending();
}

void LogService::SetSubscribers(std::vector<Address> subscribers) {
  context_->subscribers = std::move(subscribers);
}

void LogService::SetCheckpointReserve(uint64_t byte_count) {
  context_->options.checkpoint_reserve_bytes = byte_count;
}

void LogService::SetCheckpointBytesPerBulkPut(uint64_t byte_count) {
  context_->options.checkpoint_bytes_per_bulk_put = byte_count;
}

void LogService::SetPutLimit(PutLimit limit) { context_->options.put_limit = std::move(limit); }

void LogService::SetPutRefusal(std::optional<Error> refusal) {
  context_->put_refusal = std::move(refusal);
}

}  // namespace spantree
