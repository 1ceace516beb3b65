#include "cluster/query/analysis_server.h"

#include "cluster/codec/analysis_codec.h"
#include "cluster/codec/slot_query.h"
#include "cluster/query/link_details_query.h"
#include "cluster/query/link_export.h"
#include "cluster/query/no_op_query.h"
#include "cluster/query/what_if_query.h"
#include "cluster/topology/epoch_memory.h"

namespace spantree {
namespace {

constexpr size_t kMaxWaitingRequestCount = 512;
constexpr size_t kMaxSelectionCount = 32;

// Takes the updates of a what-if, which GetResult does not need.
std::shared_ptr<SnapshotQuery> CreateQuery(AnalysisQuery& request) {
  if (auto* what_if = std::get_if<WhatIfQuery>(&request))
    return CreateWhatIfQuery(std::move(*what_if));
  if (const auto* no_ops = std::get_if<NoOpsQuery>(&request)) {
    return std::make_shared<NoOpVersionsQuery>(no_ops->versions);
  }
  return std::make_shared<LinkDetailsQuery>(std::get<LinksQuery>(request));
}

Result<wire::ClusterMessage> EncodeAnswer(const Result<AnalysisResult>& result) {
  if (!result) return result.error();
  wire::ClusterMessage answer;
  *answer.mutable_analysis_reply() = EncodeAnalysisResult(*result);
  return answer;
}

}  // namespace

void AnalysisServer::HandleRequest(const Caller& caller, const wire::ForestRequest& request) {
  const wire::AnalysisRequest& analysis = request.analysis();
  RequestQueue& queue = queues_[{analysis.query_case(), analysis.needs_tolerance()}];
  uint64_t waiting_bytes = 0;
  for (const PendingRequest& pending : queue.waiting_requests) waiting_bytes += pending.byte_count;
  if (queue.waiting_requests.size() >= kMaxWaitingRequestCount ||
      waiting_bytes >= context_.budgets.waiting_request_bytes) {
    return context_.SendAnswer(caller, MakeOverloadError(queue.waiting_requests.size()));
  }
  queue.waiting_requests.push_back(
      {caller, DecodeAnalysisQuery(analysis), Version(request.min_version()),
       request.ByteSizeLong(), context_.runtime.GetTime() + kSlotQueueTimeout,
       GetSlotRoundTimeout(analysis),
       MemoryReservation(context_.runtime.GetMemoryAccount(), MemoryUse::kQuery)});
  StartRound(queue);
}

void AnalysisServer::StartRound(RequestQueue& queue) {
  if (queue.runner) return;
  RequestList& waiting = queue.waiting_requests;
  for (; !waiting.empty(); waiting.pop_front()) {
    const std::optional<Error> refusal = AdmitRequest(waiting.front(), waiting.size());
    if (!refusal) break;
    context_.SendAnswer(waiting.front().caller, *refusal);
  }
  if (waiting.empty()) return;

  const std::shared_ptr<SnapshotQuery> query = CreateQuery(waiting.front().query);
  const Duration timeout = waiting.front().round_timeout;
  const auto requests = std::make_shared<RequestList>();
  Version min_version;
  for (auto next = waiting.begin(); next != waiting.end();) {
    const auto pending = next++;
    if (!requests->empty() && !query->AddRequest(pending->query)) continue;
    min_version = std::max(min_version, pending->min_version);
    requests->splice(requests->end(), waiting, pending);
  }
  const auto finish_round = [this, &queue, query, requests](const Result<Version>& version) {
    if (version) {
      SendResults(query, requests);
    } else {
      for (const PendingRequest& pending : *requests)
        context_.SendAnswer(pending.caller, version.error());
    }
    queue.runner.reset();
    StartRound(queue);
  };
  queue.runner = std::make_unique<QueryRunner>(context_, views_, client_, query, min_version,
                                               timeout, /*lease=*/timeout, finish_round);
}

std::optional<Error> AnalysisServer::AdmitRequest(PendingRequest& request, size_t pending_count) {
  if (request.deadline < context_.runtime.GetTime()) return MakeOverloadError(pending_count);
  const auto* what_if = std::get_if<WhatIfQuery>(&request.query);
  if (what_if == nullptr) return std::nullopt;
  const bool is_gateway_local = request.caller.address.node == context_.runtime.GetAddress().node;
  return request.memory.TryResize(ComputeWhatIfBytes(what_if->update_count),
                                  is_gateway_local ? what_if->gateway_bytes : 0);
}

void AnalysisServer::SendResults(const std::shared_ptr<SnapshotQuery>& query,
                                 const std::shared_ptr<const RequestList>& requests) {
  using Answers = std::vector<std::pair<Caller, Result<wire::ClusterMessage>>>;
  context_.RunWork(
      query->IsSmall(), Lane::kQueryStep,
      [query, requests] {
        Answers answers;
        for (const PendingRequest& pending : *requests) {
          answers.emplace_back(pending.caller, EncodeAnswer(query->GetResult(pending.query)));
        }
        return answers;
      },
      [this](Answers answers) {
        for (auto& [caller, answer] : answers) context_.SendAnswer(caller, std::move(answer));
      });
}

void AnalysisServer::SelectLinks(const Caller& caller, const wire::ForestRequest& request) {
  if (selection_runners_.size() >= kMaxSelectionCount) {
    return context_.SendAnswer(caller, MakeOverloadError(selection_runners_.size()));
  }
  const auto runner = selection_runners_.emplace(selection_runners_.end());
  const auto send_snapshots = [this, caller, runner](const Result<Version>& version) {
    if (version) {
      wire::ClusterMessage answer;
      *answer.mutable_pinned_snapshots() = (*runner)->TakeSnapshots();
      context_.SendAnswer(caller, std::move(answer));
    } else {
      context_.SendAnswer(caller, version.error());
    }
    selection_runners_.erase(runner);
  };
  *runner = std::make_unique<QueryRunner>(
      context_, views_, client_, std::make_shared<LinkSelectionQuery>(request.link_selection()),
      Version(request.min_version()), kSlotRoundTimeout, kLinkExportLease, send_snapshots);
}

Error AnalysisServer::MakeOverloadError(size_t pending_count) const {
  return {wire::OVERLOADED, fmt::format("node {} has {} queries that wait for the slots",
                                        context_.runtime.GetAddress().node, pending_count)};
}

}  // namespace spantree
