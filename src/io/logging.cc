#include "io/logging.h"

#include <poll.h>
#include <spdlog/sinks/base_sink.h>
#include <spdlog/spdlog.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <boost/json/serialize.hpp>
#include <boost/nowide/utf/convert.hpp>
#include <climits>
#include <cstring>

namespace spantree {
namespace {

std::atomic<bool> writes_json = false;

// Drops lines while the reader of standard error has stalled. Waiting would stop every service.
class StandardErrorSink final : public spdlog::sinks::base_sink<std::mutex> {
 private:
  static constexpr int kTimeoutMs = 100;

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
    spdlog::memory_buf_t line;
    if (is_line_incomplete_) line.push_back('\n');
    formatter_->format(message, line);
    // The descriptor is shared with other processes, so O_NONBLOCK cannot be set. A pipe that is
    // ready takes PIPE_BUF bytes without blocking.
    for (size_t offset = 0; offset < line.size();) {
      pollfd request{.fd = STDERR_FILENO, .events = POLLOUT};
      if (TEMP_FAILURE_RETRY(poll(&request, 1, dropped_count_ > 0 ? 0 : kTimeoutMs)) != 1) {
        return false;
      }
      const ssize_t byte_count = TEMP_FAILURE_RETRY(write(
          STDERR_FILENO, line.data() + offset, std::min<size_t>(line.size() - offset, PIPE_BUF)));
      if (byte_count <= 0) return false;
      offset += byte_count;
      is_line_incomplete_ = line[offset - 1] != '\n';
    }
    return true;
  }

  uint64_t dropped_count_ = 0;
  bool is_line_incomplete_ = false;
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
  constexpr std::array kServiceNames = {"log", "forest", "shard", "gateway"};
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
