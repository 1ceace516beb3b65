// Diagnostic output. Including spdlog in one file only keeps builds short.
#pragma once

#include <fmt/format.h>

#include <string_view>

#include "io/runtime.h"

namespace spantree {

enum class Severity : uint8_t { kInfo, kWarning, kError, kOff };

std::string_view GetServiceName(ServiceKind kind);

void SetMinimumSeverity(Severity severity);
// From now on each line is a JSON object.
void UseJsonLogFormat();
// Writes one line to standard error, prefixed with `source`.
void WriteLogLine(Severity severity, Address source, std::string_view text);
// Says why the process is about to exit: "label: text", or an error in the JSON format.
void WriteExitMessage(std::string_view label, std::string_view text);
// Async-signal-safe: it neither locks nor allocates.
void WriteFatalSignalMessage(int signal_number);

template <class... Arguments>
void LogInfo(const Runtime& runtime, fmt::format_string<Arguments...> format,
             Arguments&&... arguments) {
  WriteLogLine(Severity::kInfo, runtime.GetAddress(),
               fmt::format(format, std::forward<Arguments>(arguments)...));
}

template <class... Arguments>
void LogWarning(const Runtime& runtime, fmt::format_string<Arguments...> format,
                Arguments&&... arguments) {
  WriteLogLine(Severity::kWarning, runtime.GetAddress(),
               fmt::format(format, std::forward<Arguments>(arguments)...));
}

}  // namespace spantree
