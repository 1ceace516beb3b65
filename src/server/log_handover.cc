#include <future>
#include <thread>

#include "server/node_server.h"

namespace spantree {
namespace {

constexpr auto kHandoverTimeout = std::chrono::seconds(1);
constexpr auto kPollInterval = std::chrono::milliseconds(10);
// The successor may need this node's vote, and clients its redirects.
constexpr auto kElectionTime = std::chrono::milliseconds(100);

}  // namespace

bool NodeServer::HandOverLog() {
  const auto transfer_leadership = [this] {
    const auto is_pending = std::make_shared<std::promise<bool>>();
    runtime_.Post(ServiceKind::kLog,
                  [this, is_pending] { is_pending->set_value(node_.TransferLeadership()); });
    std::future<bool> future = is_pending->get_future();
    return future.wait_for(kHandoverTimeout) == std::future_status::timeout || future.get();
  };
  const auto deadline = std::chrono::steady_clock::now() + kHandoverTimeout;
  if (!transfer_leadership()) return false;
  do {
    if (std::chrono::steady_clock::now() >= deadline) return false;
    std::this_thread::sleep_for(kPollInterval);
  } while (transfer_leadership());
  std::this_thread::sleep_for(kElectionTime);
  return true;
}

}  // namespace spantree
