// The methods of Client for sources.
#include <boost/json/parse.hpp>

#include "client/client.h"
#include "client/write_session.h"
#include "format/json_responses.h"
#include "format/json_sources.h"

namespace spantree {
namespace {

using boost::asio::awaitable;

// Sends `method` to the source `name` with a new session.
template <class Parser, class Value = std::invoke_result_t<Parser, std::string_view>>
awaitable<Result<Value>> ChangeSource(Transport& transport, const char* method, std::string name,
                                      Parser parse) {
  const Duration timeout = transport.GetAttemptTimeout(0);
  const HttpRequest session_request{.method = "POST", .target = "/v1/sessions"};
  const auto session_response =
      co_await transport.SendWithRetries(session_request, timeout, nullptr);
  const Result<SessionId> session = ParseResponse(session_response, ParseSession);
  if (!session) co_return session.error();
  const HttpRequest request{.method = method,
                            .target = fmt::format("/v1/sources/{}?session={}", name, *session)};
  const auto response = co_await transport.SendWithRetries(request, timeout, nullptr);
  co_return ParseResponse(response, parse);
}

awaitable<Result<std::vector<SourceState>>> FetchSources(Transport& transport) {
  const HttpRequest request{.target = "/v1/sources"};
  const auto response =
      co_await transport.SendWithRetries(request, transport.GetAttemptTimeout(0), nullptr);
  co_return ParseResponse(
      response, [](std::string_view text) { return ParseSources(boost::json::parse(text)); });
}

}  // namespace

void Client::OpenSource(std::string name, Callback<SourceState> callback) {
  CheckSourceName(name);
  transport_->Spawn(
      [&transport = *transport_, name = std::move(name)] {
        return ChangeSource(transport, "POST", name, [](std::string_view text) {
          return ParseSource(boost::json::parse(text));
        });
      },
      Callback<SourceState>([this, callback = std::move(callback)](Result<SourceState> source) {
        if (source) UseOnlySession(source->session.value());
        callback(std::move(source));
      }));
}

void Client::ListSources(Callback<std::vector<SourceState>> callback) {
  transport_->Spawn([&transport = *transport_] { return FetchSources(transport); },
                    std::move(callback));
}

void Client::DeleteSource(std::string name, Callback<std::monostate> callback) {
  CheckSourceName(name);
  transport_->Spawn(
      [&transport = *transport_, name = std::move(name)] {
        return ChangeSource(transport, "DELETE", name,
                            [](std::string_view) { return std::monostate(); });
      },
      std::move(callback));
}

}  // namespace spantree
