#include "postgres/service_client.h"

#include "client/transport.h"
#include "format/json_responses.h"
#include "postgres/connection.h"

namespace spantree::postgres {

void ThrowServiceError(const Error& error) {
  const std::string message = fmt::format("{}: {}", GetErrorCodeName(error.code), error.message);
  if (error.code == wire::TOO_LARGE || IsSizeRefusal(error)) {
    throw std::runtime_error(message + "; a lower --batch-rows splits the transaction");
  }
  switch (error.code) {
    case wire::INVALID_ARGUMENT:
    case wire::UNAUTHENTICATED:
    case wire::FORBIDDEN:
    case wire::NOT_FOUND:
      throw std::runtime_error(message);
    default:
      throw TransientError(message);
  }
}

std::string FindOffset(std::span<const SourceState> sources, std::string_view name) {
  const auto source = std::ranges::find(sources, name, &SourceState::name);
  return source == sources.end() ? "" : source->offset.value_or("");
}

std::vector<SourceState> ServiceClient::ListSources() {
  return Await<std::vector<SourceState>>(
      [&](const auto& callback) { client.ListSources(callback); });
}

void ServiceClient::CheckWriteAccess() {
  const auto send_request = [&](const char* method, const std::string& target) {
    return Await<boost::json::value>(
        [&](const auto& callback) { client.SendRequest(method, target, "", callback); });
  };
  const boost::json::value response = send_request("POST", "/v1/sessions");
  send_request("DELETE",
               fmt::format("/v1/sessions/{}", response.at("session").as_string().c_str()));
}

Version ServiceClient::ReadVersion() {
  return Await<QueryResults>(
             [&](const auto& callback) { client.AnswerQueries({TotalQuery{}}, {}, callback); })
      .version;
}

bool ServiceClient::IsRestoredOrRecovered() {
  const auto status = Await<boost::json::value>(
      [&](const auto& callback) { client.GetStatus("standard", callback); });
  if (client.GetGenerationId() != 0 || status.as_object().contains("origin_cluster_id"))
    return true;
  if (!status.at("available").as_bool()) throw TransientError("the cluster is unavailable");
  return false;
}

}  // namespace spantree::postgres
