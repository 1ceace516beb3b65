// The connector's messages on standard error.
#pragma once

#include "io/logging.h"

namespace spantree::postgres {

template <class... Arguments>
void LogProgress(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
  WriteLogLine(Severity::kInfo, {kFirstTemporaryId},
               fmt::format(format, std::forward<Arguments>(arguments)...));
}

inline void LogRecovery(std::string_view cause, std::string_view action) {
  WriteLogLine(Severity::kWarning, {kFirstTemporaryId}, fmt::format("{}; {}", cause, action));
}

}  // namespace spantree::postgres
