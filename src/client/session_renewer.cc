#include "client/session_renewer.h"

#include <fmt/format.h>

namespace spantree {
namespace {

constexpr int kRenewalsPerTimeout = 4;

}  // namespace

SessionRenewer::SessionRenewer(const ClientOptions& options, SessionId session)
    : session_(session), client_(io_context_, options) {
  RenewSession();
  thread_ = std::jthread([this] { io_context_.run(); });
}

// The owner's next request reports a session that has ended.
void SessionRenewer::RenewSession() {
  const auto schedule_renewal = [this](const Result<boost::json::value>& response) {
    if (!response && response.error().code == wire::SESSION_EXPIRED) return;
    const std::chrono::duration<double> timeout(
        response ? response->at("timeout_s").to_number<double>() : 1);
    timer_.expires_after(std::chrono::ceil<Duration>(timeout / kRenewalsPerTimeout));
    timer_.async_wait([this](boost::system::error_code) { RenewSession(); });
  };
  client_.SendRequest("POST", fmt::format("/v1/sessions/renew?session={}", session_), "",
                      schedule_renewal);
}

}  // namespace spantree
