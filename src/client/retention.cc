#include "client/retention.h"

#include "client/blocking_call.h"
#include "client/client.h"

namespace spantree {
namespace {

constexpr Duration kRetentionTimeout = std::chrono::seconds(2);

Retention ClassifyError(const Error& error) {
  return error.code == wire::HISTORY_TRUNCATED ? Retention::kLost : Retention::kUnknown;
}

}  // namespace

Retention CheckRetention(ClientOptions options, Version version,
                         std::optional<uint64_t> cluster_id) {
  options.retry_timeout = std::min(options.retry_timeout, kRetentionTimeout);
  options.attempt_timeout = kRetentionTimeout / 2;
  options.is_aborted = std::make_shared<std::atomic<bool>>(false);
  const auto fetch_version = [&](const std::string& target) -> Result<Version> {
    // A client per request, since the endpoints may belong to different clusters by now.
    boost::asio::io_context io_context(1);
    Client client(io_context, options);
    const auto body = RunUntilComplete<boost::json::value>(
        io_context, [&](const auto& callback) { client.SendRequest("GET", target, "", callback); });
    if (cluster_id && client.GetFirstClusterId().value_or(*cluster_id) != *cluster_id) {
      return Error{wire::HISTORY_TRUNCATED};
    }
    if (!body) return body.error();
    return Version(body->at("version").to_number<uint64_t>());
  };

  const Result<Version> stored_version = fetch_version("/v1/status");
  if (!stored_version) return ClassifyError(stored_version.error());
  if (*stored_version < version) return Retention::kUnknown;
  // Linearizable, because a node that a recovery has excluded may still have a lost version.
  const Result<Version> visible_version = fetch_version("/v1/tree");
  if (!visible_version) return ClassifyError(visible_version.error());
  // A lost version is below the visible one, so this one is in an open bulk run.
  if (*visible_version < version) return Retention::kRetained;
  const Result<Version> answer = fetch_version(FormatLocalTotalTarget(version));
  return answer ? Retention::kRetained : ClassifyError(answer.error());
}

}  // namespace spantree
