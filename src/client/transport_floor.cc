// The methods of Transport for the version floor.
#include <boost/json/parse.hpp>

#include "client/transport.h"
#include "format/fields.h"

namespace spantree {
namespace {

namespace asio = boost::asio;

struct ClusterOrigin {
  bool is_empty = false;
  uint64_t cluster_id = 0;  // Of the backup from which the cluster was restored, or 0.
};

ClusterOrigin ParseClusterOrigin(std::string_view status_text) {
  const boost::json::object status = boost::json::parse(status_text).as_object();
  const boost::json::value* origin_id = status.if_contains("origin_cluster_id");
  return {status.at("version").to_number<uint64_t>() == 0,
          origin_id != nullptr ? ParseUnsigned("origin_cluster_id", origin_id->as_string()) : 0};
}

}  // namespace

bool Transport::AcceptSender(const HttpResponse& response) {
  if (!response.cluster_id) return true;
  const std::pair generation(*response.cluster_id, response.generation_id);
  // The initial floor has no generation, and is the min_version of the first read.
  if (!floor_generation_ || floor_.value_or(Version()) == Version()) floor_generation_ = generation;
  return floor_generation_ == generation;
}

asio::awaitable<std::optional<Error>> Transport::VerifySender(const HttpResponse& response) {
  const uint64_t former_id = floor_generation_->first;
  const uint64_t cluster_id = *response.cluster_id;
  const Error replacement{
      wire::HISTORY_TRUNCATED,
      fmt::format("version {} is of the cluster with id {}, but an endpoint now belongs to cluster "
                  "{}, which is not known to be restored from it",
                  *floor_, former_id, cluster_id)};
  const HttpRequest status_request{.target = "/v1/status?detail=node", .verifies_floor = false};
  const HttpRequest floor_request{.target = FormatLocalTotalTarget(*floor_),
                                  .verifies_floor = false};
  const Duration timeout = GetAttemptTimeout(0);
  for (bool needs_origin = former_id != cluster_id;;) {
    if (needs_origin) {
      const auto status = co_await SendWithRetries(status_request, timeout, nullptr);
      const Result<ClusterOrigin> origin = ParseResponse(status, ParseClusterOrigin);
      if (!origin) co_return origin.error();
      needs_origin = origin->cluster_id != former_id;
      // The restore of an empty cluster may be about to start.
      if (needs_origin && !origin->is_empty) co_return replacement;
    }
    const auto tree = co_await SendWithRetries(floor_request, timeout, nullptr);
    if (!tree) co_return tree.error();
    if (tree->cluster_id != cluster_id) co_return replacement;
    if (!needs_origin) break;
  }
  floor_generation_.emplace(cluster_id, response.generation_id);
  co_return std::nullopt;
}

ReadOptions Transport::GetReadOptions() const {
  if (options_.at_version)
    return {.min_version = options_.min_version, .at_version = options_.at_version};
  return {floor_, options_.consistency};
}

void Transport::RaiseVersionFloor(Version version) {
  // A restore or a recovery skips 4 million versions per second, and takes seconds.
  constexpr uint64_t kMinVersionGap = 1'000'000;
  if (floor_ && version >= *floor_ + kMinVersionGap) unverified_floors_.insert(*floor_);
  floor_ = std::max(floor_.value_or(version), version);
}

asio::awaitable<std::optional<Error>> Transport::CheckVersionGaps() {
  while (!unverified_floors_.empty()) {
    const Version floor = *unverified_floors_.begin();
    const HttpRequest request{.target = FormatLocalTotalTarget(floor)};
    const auto response = co_await SendWithRetries(request, GetAttemptTimeout(0), nullptr);
    if (!response) co_return response.error();
    unverified_floors_.erase(floor);
  }
  co_return std::nullopt;
}

}  // namespace spantree
