#include "io/logging.h"

#include <poll.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <boost/asio/packaged_task.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/thread_pool.hpp>
#include <boost/json/serialize.hpp>
#include <boost/nowide/utf/convert.hpp>
#include <climits>
#include <csignal>
#include <cstring>
#include <future>
#include <optional>

namespace spantree {
namespace {

std::atomic<bool> writes_json = false;

// Signals must reach the threads that wait for them, so this one blocks all. It is never joined.
boost::asio::thread_pool* StartWriterThread() {
  sigset_t all_signals;
  sigset_t previous_signals;
  sigfillset(&all_signals);
  pthread_sigmask(SIG_SETMASK, &all_signals, &previous_signals);
  auto* const pool = new boost::asio::thread_pool(1);
  pthread_sigmask(SIG_SETMASK, &previous_signals, nullptr);
  return pool;
}

// Returns the number of bytes that standard error took, without a pause of `timeout_ms`.
size_t WriteAvailableBytes(std::string_view bytes, int timeout_ms) {
  // The descriptor is shared with other processes, so O_NONBLOCK cannot be set. A pipe that is
  // ready takes PIPE_BUF bytes without blocking.
  size_t offset = 0;
  while (offset < bytes.size()) {
    pollfd request{.fd = STDERR_FILENO, .events = POLLOUT};
    if (TEMP_FAILURE_RETRY(poll(&request, 1, timeout_ms)) != 1) break;
    const ssize_t byte_count = TEMP_FAILURE_RETRY(write(
        STDERR_FILENO, bytes.data() + offset, std::min<size_t>(bytes.size() - offset, PIPE_BUF)));
    if (byte_count <= 0) break;
    offset += byte_count;
  }
  return offset;
}

// Drops lines while standard error has stalled. Waiting would stop every service.
class StandardErrorSink final : public spdlog::sinks::base_sink<std::mutex> {
 private:
  static constexpr int kPollTimeoutMs = 100;
  // A file is always ready, but a write blocks if its disk hangs. So another thread writes, and the
  // caller waits for it this long: the lines before a crash are then not lost.
  static constexpr Duration kWriteTimeout = std::chrono::seconds(1);

  void sink_it_(const spdlog::details::log_msg& message) override {
    if (dropped_count_ > 0) {
      const std::string notice = fmt::format(
          fmt::runtime(writes_json ? R"("message":"{}")" : "{}"),
          fmt::format("dropped {} lines, because standard error was not writable", dropped_count_));
      if (WriteLine({message.logger_name, spdlog::level::warn, notice})) dropped_count_ = 0;
    }
    if (dropped_count_ > 0 || !WriteLine(message)) ++dropped_count_;
  }

  void flush_() override {}

  bool WriteLine(const spdlog::details::log_msg& message) {
    if (written_bytes_.valid() && !AwaitWrite(Duration(0))) return false;
    spdlog::memory_buf_t buffer;
    if (is_line_incomplete_) buffer.push_back('\n');
    formatter_->format(message, buffer);
    line_ = fmt::to_string(buffer);
    static boost::asio::thread_pool* const writer = StartWriterThread();
    written_bytes_ = boost::asio::post(
        *writer, std::packaged_task<size_t()>(std::bind_front(
                     WriteAvailableBytes, line_, dropped_count_ > 0 ? 0 : kPollTimeoutMs)));
    // A write that is still blocked will complete later.
    return AwaitWrite(kWriteTimeout).value_or(line_.size()) == line_.size();
  }

  std::optional<size_t> AwaitWrite(Duration timeout) {
    if (written_bytes_.wait_for(timeout) != std::future_status::ready) return std::nullopt;
    const size_t byte_count = written_bytes_.get();
    if (byte_count > 0) is_line_incomplete_ = line_[byte_count - 1] != '\n';
    return byte_count;
  }

  uint64_t dropped_count_ = 0;
  bool is_line_incomplete_ = false;
  std::string line_;                   // Of the last write.
  std::future<size_t> written_bytes_;  // Valid until that write's completion has been seen.
};

spdlog::logger& GetLogger() {
  static const auto logger = spdlog::synchronous_factory::create<StandardErrorSink>("spantree");
  return *logger;
}

spdlog::level::level_enum GetLevel(Severity severity) {
  constexpr std::array kLevels = {spdlog::level::info, spdlog::level::warn, spdlog::level::err,
                                  spdlog::level::off};
  return kLevels[static_cast<size_t>(severity)];
}

// Bytes that are not UTF-8, as in a file name, become U+FFFD.
std::string FormatJsonString(std::string_view text) {
  const std::string valid_text = boost::nowide::utf::convert_string<char>(text.begin(), text.end());
  return boost::json::serialize(boost::json::string_view(valid_text));
}

}  // namespace

void SetMinimumSeverity(Severity severity) { GetLogger().set_level(GetLevel(severity)); }

void UseJsonLogFormat() {
  writes_json = true;
  GetLogger().set_pattern(R"({"time":"%Y-%m-%dT%H:%M:%S.%fZ","level":"%l",%v})",
                          spdlog::pattern_time_type::utc);
}

std::string_view GetServiceName(ServiceKind kind) {
  constexpr std::array kServiceNames = {"log", "forest", "shard", "gateway", "query", "monitor"};
  return kServiceNames[static_cast<size_t>(kind)];
}

void WriteLogLine(Severity severity, Address source, std::string_view text) {
  std::string line;
  if (source.node < kFirstTemporaryId) {
    line = fmt::format(fmt::runtime(writes_json ? R"("node":{},"service":"{}",)" : "node {} {}: "),
                       source.node, GetServiceName(source.service));
  }
  line += writes_json ? R"("message":)" + FormatJsonString(text) : std::string(text);
  GetLogger().log(GetLevel(severity), "{}", line);
}

void WriteExitMessage(std::string_view label, std::string_view text) {
  if (writes_json) return WriteLogLine(Severity::kError, {kFirstTemporaryId}, text);
  std::fputs(fmt::format("{}: {}\n", label, text).c_str(), stderr);
}

void WriteFatalSignalMessage(int signal_number) {
  fmt::memory_buffer line;  // Its inline storage of 500 bytes suffices.
  if (writes_json) {
    // gmtime_r takes a lock.
    const auto now = std::chrono::floor<Duration>(std::chrono::system_clock::now());
    const auto midnight = std::chrono::floor<std::chrono::days>(now);
    const std::chrono::year_month_day date(midnight);
    const std::chrono::hh_mm_ss time(now - midnight);
    fmt::format_to(
        std::back_inserter(line),
        R"({{"time":"{}-{:02}-{:02}T{:02}:{:02}:{:02}.{:06}Z","level":"error","message":)",
        int{date.year()}, unsigned{date.month()}, unsigned{date.day()}, time.hours().count(),
        time.minutes().count(), time.seconds().count(), time.subseconds().count());
  }
  const char* const name = sigabbrev_np(signal_number);
  fmt::format_to(std::back_inserter(line), "{}terminated by signal {} (SIG{}){}\n",
                 writes_json ? "\"" : "error: ", signal_number, name != nullptr ? name : "RT",
                 writes_json ? "\"}" : "");
  std::ignore = write(STDERR_FILENO, line.data(), line.size());
}

}  // namespace spantree
