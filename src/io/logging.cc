#include "io/logging.h"

#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <array>

namespace spantree {
namespace {

spdlog::logger& GetLogger() {
  static const auto logger = spdlog::stderr_logger_mt("spantree");
  return *logger;
}

spdlog::level::level_enum GetLevel(Severity severity) {
  constexpr std::array kLevels = {spdlog::level::info, spdlog::level::warn, spdlog::level::err,
                                  spdlog::level::off};
  return kLevels[static_cast<size_t>(severity)];
}

}  // namespace

void SetMinimumSeverity(Severity severity) { GetLogger().set_level(GetLevel(severity)); }

std::string_view GetServiceName(ServiceKind kind) {
  constexpr std::array kServiceNames = {"log", "forest", "shard", "gateway"};
  return kServiceNames[static_cast<size_t>(kind)];
}

void WriteLogLine(Severity severity, Address source, std::string_view text) {
  if (source.node >= kFirstTemporaryId) return GetLogger().log(GetLevel(severity), "{}", text);
  GetLogger().log(GetLevel(severity), "node {} {}: {}", source.node, GetServiceName(source.service),
                  text);
}

}  // namespace spantree
