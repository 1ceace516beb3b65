#include "simulator/workload.h"

#include <algorithm>

namespace spantree::sim {

using std::chrono_literals::operator""ms;

WorkloadOptions DrawWorkloadOptions(Random& random) {
  return {.graph = DrawGraphShape(random),
          .session_count = random.DrawBetween(1, 4),
          .pipeline_depth = random.DrawElement<size_t>({1, 2, 4, 32}),
          .max_write_delay = random.DrawElement({60ms, 150ms, 300ms, 600ms}),
          .max_read_delay = random.DrawElement({40ms, 150ms, 400ms}),
          .max_watch_delay = random.DrawElement({50ms, 500ms, 3000ms}),
          .burst_probability = random.DrawElement({0.0, 0.02, 0.1}),
          .has_analysis_queries = random.DrawBool()};
}

Workload::Workload(CheckedClient& client, const WorkloadOptions& options)
    : client_(client),
      cluster_(client.cluster()),
      random_(cluster_.random()),
      options_(options),
      generator_(random_, options.graph),
      mirror_(client, options.max_watch_delay) {
  for (size_t i = 0; i < options.session_count; ++i) {
    writers_.emplace_back(client, options.pipeline_depth);
  }
}

void Workload::Start() {
  RunPeriodically(options_.max_write_delay, &Workload::SendWrite);
  RunPeriodically(options_.max_read_delay, &Workload::SendRead);
  if (options_.has_analysis_queries) {
    RunPeriodically(2 * options_.max_read_delay, &Workload::SendAnalysisQuery);
    RunPeriodically(6 * options_.max_read_delay, &Workload::SendLinkExport);
  }
  if (options_.has_catalog_requests) {
    RunPeriodically(10 * options_.max_write_delay, &Workload::SendCatalogRequest);
  }
  mirror_.Start();
}

bool Workload::IsIdle() const { return std::ranges::all_of(writers_, &SessionWriter::IsIdle); }

void Workload::RunPeriodically(Duration max_delay, void (Workload::*operation)()) {
  cluster_.world().Schedule(random_.DrawDuration({}, max_delay), [this, max_delay, operation] {
    if (is_stopped_) return;
    (this->*operation)();
    RunPeriodically(max_delay, operation);
  });
}

void Workload::SendWrite() {
  if (are_writes_paused_) return;
  if (options_.bulk_probability > 0 && random_.DrawBool(options_.bulk_probability)) {
    for (uint64_t count = random_.DrawBetween(1, 3); count > 0; --count) {
      const BulkRole role = DrawBulkRole();
      writers_[0].TryWrite(generator_.DrawPuts(options_.replacement_probability), role);
    }
    return;
  }
  // Later writers are drawn less often, so that their sessions can expire.
  SessionWriter& writer = writers_[random_.DrawBelow(random_.DrawBetween(1, writers_.size()))];
  if (random_.DrawBool(options_.burst_probability)) {
    for (uint64_t count = random_.DrawBetween(2, 40); count > 0; --count) {
      writer.TryWrite(generator_.DrawUpdates());
    }
    return;
  }
  const bool is_import = random_.DrawBool(client_.floor() == Version(0) ? 0.5 : 0.02);
  std::vector<Update> updates = is_import ? generator_.DrawImport() : generator_.DrawUpdates();
  const uint64_t percentile = random_.DrawBelow(100);
  if (percentile < 65) return writer.TryWrite(std::move(updates));
  if (percentile < 73) return writer.ReplayRequest();
  if (percentile < 76) return writer.ReuseSequence(std::move(updates));
  client_.Write(cluster_.DrawNode(), client_.history().AddRequest(std::move(updates)),
                kIgnoreResponse);
}

// A run stays invisible for as long as its client continues it, so each must end well before
// kProgressTimeout.
BulkRole Workload::DrawBulkRole() {
  constexpr Duration kMaxRunDuration = 20'000ms;
  const Duration now = cluster_.world().GetTime();
  if (std::exchange(last_floor_, client_.floor()) != client_.floor()) floor_change_time_ = now;
  const bool is_end = random_.DrawBool(0.03) || now - floor_change_time_ > kMaxRunDuration;
  return is_end ? BulkRole::kEnd : BulkRole::kContinuation;
}

void Workload::SendRead() {
  const NodeId node = cluster_.DrawNode();
  const std::optional<Version> min_version = DrawMinVersion();
  const uint64_t percentile = random_.DrawBelow(100);
  if (percentile < 15) return client_.Export(node, min_version, kIgnoreResponse);
  if (percentile < 20) {
    return client_.ReadChanges(node, min_version.value_or(Version(0)), kIgnoreResponse);
  }
  client_.AnswerQueries(node, generator_.DrawQueries(), min_version, kIgnoreResponse);
}

void Workload::SendAnalysisQuery() {
  const NodeId node = cluster_.DrawNode();
  const AnalysisQuery query = generator_.DrawAnalysisQuery(client_.floor());
  client_.AnswerAnalysis(node, query, DrawMinVersion(), kIgnoreResponse);
}

void Workload::SendLinkExport() {
  const NodeId node = cluster_.DrawNode();
  const LinkSelection selection = generator_.DrawLinkSelection();
  client_.ExportLinks(node, selection, DrawMinVersion(), kIgnoreResponse);
}

void Workload::SendCatalogRequest() {
  if (random_.DrawBool()) return writers_[random_.DrawBelow(writers_.size())].CloseSession();
  wire::CatalogRequest request;
  request.mutable_find_sources();
  client_.CallCatalog(cluster_.DrawNode(), request);
}

std::optional<Version> Workload::DrawMinVersion() {
  if (random_.DrawBool()) return std::nullopt;
  if (random_.DrawBool()) return client_.floor();
  return client_.ClampToContinuedVersion(Version(random_.DrawBetween(0, client_.floor().value)));
}

}  // namespace spantree::sim
