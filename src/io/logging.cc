#include "io/logging.h"

#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <array>
#include <atomic>
#include <boost/json/serialize.hpp>
#include <boost/nowide/utf/convert.hpp>

namespace spantree {
namespace {

std::atomic<bool> writes_json = false;

spdlog::logger& GetLogger() {
  static const auto logger = spdlog::stderr_logger_mt("spantree");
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

}  // namespace spantree
