#include "cluster/query/subtree_server.h"

#include "cluster/codec/analysis_codec.h"

namespace spantree {
namespace {

using std::chrono_literals::operator""ms;
using std::chrono_literals::operator""s;

constexpr size_t kMaxWaitingRequestCount = 512;
constexpr Duration kQueueTimeout = 1s;
constexpr Duration kIndexUpdateInterval = 50ms;
constexpr Duration kIndexTimeout = 60s;

wire::ClusterMessage FindSubtrees(SubtreeCalculator& calculator, const ForestView& view,
                                  const SubtreesQuery& query) {
  AnalysisResult result{.version = view.GetVersion()};
  if (auto subtrees = calculator.FindSubtrees(view, query)) {
    result.subtrees = std::move(*subtrees);
  } else {
    result.absent_site = query.root_site;
  }
  wire::ClusterMessage answer;
  *answer.mutable_analysis_reply() = EncodeAnalysisResult(result);
  return answer;
}

}  // namespace

void SubtreeServer::AnswerQuery(const Caller& caller, const SharedView& view, SubtreesQuery query) {
  uint64_t waiting_bytes = 0;
  for (const PendingRequest& waiting : waiting_requests_) {
    waiting_bytes += waiting.query.link_ids.size() * sizeof(LinkId);
  }
  if (waiting_requests_.size() >= kMaxWaitingRequestCount ||
      waiting_bytes >= context_.budgets.waiting_request_bytes) {
    return RefuseAsOverloaded(caller);
  }
  const TimePoint now = context_.runtime.GetTime();
  if (!std::exchange(last_request_time_, now)) ScheduleIndexUpdate();
  waiting_requests_.push_back({caller, view, std::move(query), now + kQueueTimeout});
  AnswerNextRequest();
}

// The queue is here and not on the lane, so that a request is dropped before its client times out.
void SubtreeServer::AnswerNextRequest() {
  for (; !is_computing_ && !waiting_requests_.empty(); waiting_requests_.pop_front()) {
    PendingRequest& request = waiting_requests_.front();
    if (request.deadline < context_.runtime.GetTime()) {
      RefuseAsOverloaded(request.caller);
      continue;
    }
    const auto answer = std::make_shared<wire::ClusterMessage>();
    const auto error = StartComputation(
        *request.view,
        [answer, view = request.view, query = std::move(request.query)](auto& calculator) {
          *answer = FindSubtrees(calculator, *view, query);
        },
        [this, answer, caller = request.caller] {
          context_.SendAnswer(caller, std::move(*answer));
        });
    if (error) context_.SendAnswer(request.caller, *error);
  }
}

std::optional<Error> SubtreeServer::StartComputation(const ForestView& view,
                                                     Computation computation, Task on_finished) {
  if (auto error = memory_.TryResize(calculator_->EstimatePeakBytes(view))) {
    ReleaseIndexes();
    return error;
  }
  is_computing_ = true;
  context_.runtime.RunInBackground(
      Lane::kSubtree,
      [calculator = calculator_, computation = std::move(computation)] {
        computation(*calculator);
      },
      [this, on_finished = std::move(on_finished)] {
        is_computing_ = false;
        if (memory_.TryResize(calculator_->CountBytes())) ReleaseIndexes();
        memory_.MarkAllocated();
        on_finished();
        AnswerNextRequest();
      });
  return std::nullopt;
}

void SubtreeServer::ScheduleIndexUpdate() {
  context_.runtime.Schedule(kIndexUpdateInterval, [this] {
    const bool is_idle = context_.runtime.GetTime() - *last_request_time_ > kIndexTimeout;
    if (!is_computing_ && (is_idle || context_.runtime.GetMemoryAccount()->IsFull())) {
      last_request_time_.reset();
      return ReleaseIndexes();
    }
    ScheduleIndexUpdate();
    const SharedView view = views_.published_view().GetReplica().view;
    if (!view) return;
    views_.WaitForIndex(view, [this, view] {
      if (is_computing_ || !last_request_time_) return;
      std::ignore = StartComputation(
          *view, [view](auto& calculator) { calculator.UpdateIndexes(*view); }, [] {});
    });
  });
}

void SubtreeServer::ReleaseIndexes() {
  *calculator_ = {};
  memory_.Release();
}

void SubtreeServer::RefuseAsOverloaded(const Caller& caller) {
  context_.SendAnswer(caller, context_.MakeOverloadError(fmt::format("{} pending subtree requests",
                                                                     waiting_requests_.size())));
}

}  // namespace spantree
