// The files of the web console, compiled into the binary.
#pragma once

#include <optional>
#include <string_view>

namespace spantree {

struct ConsoleAsset {
  std::string_view content_type;
  std::string_view text;
};

std::optional<ConsoleAsset> FindConsoleAsset(std::string_view file_name);

}  // namespace spantree
