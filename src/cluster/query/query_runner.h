// The origin's part in one query on snapshots. It pins the slots that a task needs, at whichever
// epochs they have, and runs the steps on a view that none of them is ahead of. Epochs never wait
// for it. If the last snapshot of a slot is lost, it starts again with new ones.
#pragma once

#include "cluster/query/slot_call.h"
#include "cluster/query/snapshot_query.h"
#include "cluster/query/view_waiter.h"

namespace spantree {

// Destroying it stops it, and releases the snapshots.
class QueryRunner {
 public:
  // `callback` gets the version of the answer, never within the constructor, and must destroy the
  // runner. The query fails after `timeout`. A shard drops a snapshot `lease` after the last
  // message about it.
  QueryRunner(QueryContext& context, ViewWaiter& views, SlotClient& client,
              std::shared_ptr<SnapshotSteps> steps, Version min_version, Duration timeout,
              Duration lease, Callback<Version> callback);
  ~QueryRunner() { ReleaseSnapshots(); }

  // Returns the snapshots on which the last task has run. The caller must renew or release them.
  wire::PinnedSnapshots TakeSnapshots();

 private:
  void StartAttempt();
  void RetryQuery(const Error& cause);
  void ReleaseSnapshots();
  void StartCall(wire::SlotRequest request, std::vector<Slot> slots, const SlotCallOptions& options,
                 Callback<SlotCallResult> callback);
  void EndCall();
  // With `small_task`, the snapshots that are at the view's version run it, and `on_pinned` gets
  // their outputs.
  void PinSlots(std::vector<Slot> slots, bool uses_all_replicas, const SlotTask* small_task,
                std::function<void(std::vector<std::string>)> on_pinned);
  // Starts the steps with a view at `min_version_`.
  void ChooseView();
  void RunStep(bool is_small, std::function<std::optional<SlotTask>()> step);
  void PrepareTask(const std::shared_ptr<const SlotTask>& task);
  void BuildRequest(const std::shared_ptr<const SlotTask>& task);
  void SendTask(const std::shared_ptr<const SlotTask>& task, wire::SlotRequest request);
  void FinishTask(const std::shared_ptr<const SlotTask>& task, SlotCallResult result);
  void ContinueSteps(const std::shared_ptr<const SlotTask>& task, std::vector<std::string> outputs);
  void CompleteQuery(Result<Version> result) {
    std::exchange(callback_, nullptr)(std::move(result));
  }

  QueryContext& context_;
  ViewWaiter& views_;
  SlotClient& client_;
  const std::shared_ptr<SnapshotSteps> steps_;  // A lane may use it after the runner's end.
  const Version requested_version_;
  const Duration lease_;
  Callback<Version> callback_;
  int attempt_count_ = 0;
  bool has_labels_ = steps_->PinsSlotsFirst();

  // Of the current attempt.
  uint64_t snapshot_id_ = 0;
  std::shared_ptr<const wire::Placement> placement_;
  SnapshotContext step_context_;
  Version min_version_;  // No snapshot is ahead of it.
  std::set<ReplicaKey> asked_replicas_;
  std::vector<wire::SlotReply::Replica> pinned_replicas_;
  std::unique_ptr<SlotCall> call_;
  Lifetime lifetime_;
};

}  // namespace spantree
