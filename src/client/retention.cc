#include "client/retention.h"

#include "client/blocking_call.h"
#include "client/client.h"

namespace spantree {
namespace {

constexpr Duration kRetentionTimeout = std::chrono::seconds(2);

}  // namespace

Retention CheckRetention(ClientOptions options, Version version,
                         std::optional<uint64_t> cluster_id) {
  options.retry_timeout = std::min(options.retry_timeout, kRetentionTimeout);
  options.attempt_timeout = kRetentionTimeout / 2;
  boost::asio::io_context io_context(1);
  Client client(io_context, std::move(options));
  const auto fetch_version = [&](const std::string& target) -> Result<Version> {
    const auto body = RunUntilComplete<boost::json::value>(
        io_context, [&](const auto& callback) { client.SendRequest("GET", target, "", callback); });
    if (!body) return body.error();
    return Version(body->at("version").to_number<uint64_t>());
  };

  const Result<Version> stored_version = fetch_version("/v1/status");
  if (cluster_id && client.GetFirstClusterId().value_or(*cluster_id) != *cluster_id) {
    return Retention::kLost;
  }
  if (!stored_version || *stored_version < version) return Retention::kUnknown;
  // Linearizable, because a node that a recovery has excluded may still have a lost version.
  const Result<Version> visible_version = fetch_version("/v1/tree");
  if (!visible_version) return Retention::kUnknown;
  // A lost version is below the visible one, so this one is in an open bulk run.
  if (*visible_version < version) return Retention::kRetained;
  const Result<Version> answer = fetch_version(FormatLocalTotalTarget(version));
  if (answer) return Retention::kRetained;
  return answer.error().code == wire::HISTORY_TRUNCATED ? Retention::kLost : Retention::kUnknown;
}

}  // namespace spantree
