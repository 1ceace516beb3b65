#include "security/host_lookup.h"

#include <fcntl.h>
#include <sys/eventfd.h>

#include <boost/asio/as_tuple.hpp>
#include <boost/asio/use_awaitable.hpp>
#include <limits>
#include <map>
#include <mutex>
#include <optional>
#include <thread>

#include "io/file_descriptor.h"

namespace spantree {
namespace {

namespace asio = boost::asio;
using boost::system::error_code;
using Clock = std::chrono::steady_clock;

// A result is reused for this long, and a lookup that takes longer is overdue.
constexpr auto kLookupInterval = std::chrono::seconds(1);

struct HostState {
  std::mutex mutex;
  HostAddresses result;  // A failed lookup keeps the previous addresses.
  // An eventfd semaphore that every waiter can read once the pending lookup has ended.
  std::optional<FileDescriptor> completion_event;
  std::optional<Clock::time_point> change_time;  // The last start or end of a lookup.
};

std::shared_ptr<HostState> GetHostState(const std::string& host) {
  static std::mutex mutex;
  static std::map<std::string, std::shared_ptr<HostState>> states;
  const std::scoped_lock lock(mutex);
  return states.try_emplace(host, std::make_shared<HostState>()).first->second;
}

void RunLookup(const std::string& host, const std::shared_ptr<HostState>& state) {
  asio::io_context io_context(1);
  HostAddresses result;
  for (const auto& entry : asio::ip::tcp::resolver(io_context).resolve(host, "", result.error)) {
    result.addresses.push_back(entry.endpoint().address());
  }
  // Asio reports EAI_SYSTEM as success if errno is 0.
  if (!result.error && result.addresses.empty()) result.error = asio::error::no_data;
  const std::scoped_lock lock(state->mutex);
  if (!result.error || state->result.addresses.empty()) state->result = std::move(result);
  state->change_time = Clock::now();
  ::eventfd_write(state->completion_event->get(), std::numeric_limits<uint32_t>::max());
  state->completion_event.reset();
}

}  // namespace

asio::awaitable<HostAddresses> HostLookup::ResolveHost(std::string host) {
  error_code error;
  const asio::ip::address address = asio::ip::make_address(host, error);
  if (!error) co_return HostAddresses{{}, std::vector(1, address)};

  const std::shared_ptr<HostState> state = GetHostState(host);
  std::unique_lock lock(state->mutex);
  const bool is_recent = state->change_time && Clock::now() < *state->change_time + kLookupInterval;
  if (state->completion_event ? !is_recent && !state->result.addresses.empty() : is_recent) {
    co_return state->result;
  }
  if (!state->completion_event) {
    const int event = ::eventfd(0, EFD_CLOEXEC | EFD_SEMAPHORE);
    if (event < 0) co_return HostAddresses{error_code(errno, boost::system::system_category())};
    FileDescriptor descriptor(event);
    try {
      std::thread(RunLookup, host, state).detach();
    } catch (const std::system_error& failure) {
      co_return HostAddresses{failure.code()};
    }
    state->completion_event.emplace(std::move(descriptor));
    state->change_time = Clock::now();
  }
  const int event = ::fcntl(state->completion_event->get(), F_DUPFD_CLOEXEC, 0);
  if (event < 0) co_return HostAddresses{error_code(errno, boost::system::system_category())};
  lock.unlock();

  completion_event_.assign(event);
  // async_wait could complete early, on a queued event of a closed socket whose state Asio reuses.
  eventfd_t value = 0;
  error = std::get<0>(co_await completion_event_.async_read_some(
      asio::buffer(&value, sizeof(value)), asio::as_tuple(asio::use_awaitable)));
  CancelWait();
  lock.lock();
  co_return error ? HostAddresses{error} : state->result;
}

// close() would leave the duplicate in the epoll set while the original is open.
void HostLookup::CancelWait() {
  if (completion_event_.is_open()) ::close(completion_event_.release());
}

}  // namespace spantree
