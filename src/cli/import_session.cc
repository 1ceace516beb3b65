#include "cli/import_session.h"

#include "format/fields.h"

namespace spantree {
namespace {

constexpr int kRenewalsPerTimeout = 4;

}  // namespace

ImportSession::ImportSession(ClientCommand& command) : renewal_command_(command.options()) {
  const boost::json::value response = command.SendRequest("POST", "/v1/sessions");
  id_ = SessionId(ParseUnsigned("session", response.at("session").as_string()));
  command.client().UseOnlySession(id_);
  RenewSession();
  renewal_thread_ = std::jthread([this] { renewal_command_.io_context().run(); });
}

// The import's next request reports a session that has ended.
void ImportSession::RenewSession() {
  const auto schedule_renewal = [this](const Result<boost::json::value>& response) {
    if (!response && response.error().code != wire::UNAVAILABLE) return;
    const std::chrono::duration<double> timeout(
        response ? response->at("timeout_s").to_number<double>() : 1);
    renewal_timer_.expires_after(std::chrono::ceil<Duration>(timeout / kRenewalsPerTimeout));
    renewal_timer_.async_wait([this](boost::system::error_code) { RenewSession(); });
  };
  renewal_command_.client().SendRequest("POST", fmt::format("/v1/sessions/renew?session={}", id_),
                                        "", schedule_renewal);
}

}  // namespace spantree
