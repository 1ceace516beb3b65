#include "console/assets.h"

#include <map>

namespace spantree {

std::optional<ConsoleAsset> FindConsoleAsset(std::string_view file_name) {
  static const std::map<std::string_view, std::string_view> texts = {
#include "assets.inc"
  };
  static const std::map<std::string_view, std::string_view> content_types = {
      {".html", "text/html; charset=utf-8"},
      {".css", "text/css; charset=utf-8"},
      {".js", "text/javascript; charset=utf-8"},
      {".svg", "image/svg+xml"}};
  if (!texts.contains(file_name)) return std::nullopt;
  return ConsoleAsset{content_types.at(file_name.substr(file_name.rfind('.'))),
                      texts.at(file_name)};
}

}  // namespace spantree
