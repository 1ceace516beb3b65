#include "cli/availability.h"

#include <thread>

namespace spantree {

void WaitUntilAvailable(ClientCommand& command) {
  constexpr auto kStatusInterval = std::chrono::milliseconds(20);
  const auto deadline = std::chrono::steady_clock::now() + command.options().retry_timeout;
  while (!command.SendRequest("GET", "/v1/status?detail=node").at("available").as_bool()) {
    if (std::chrono::steady_clock::now() > deadline) {
      throw std::runtime_error(
          "the cluster did not become available within --timeout; see spantree status");
    }
    std::this_thread::sleep_for(kStatusInterval);
  }
}

}  // namespace spantree
