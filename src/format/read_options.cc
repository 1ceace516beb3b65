#include "format/read_options.h"

#include "format/fields.h"
#include "graph/check.h"

namespace spantree {

Consistency ParseConsistency(std::string_view text) {
  if (text == "local") return Consistency::kLocal;
  if (text == "linearizable") return Consistency::kLinearizable;
  throw InputError(fmt::format("consistency {} is not linearizable or local", QuoteValue(text)));
}

std::string AppendReadOptions(std::string target, const ReadOptions& options) {
  const auto append_parameter = [&](std::string_view text) {
    target += target.find('?') == std::string::npos ? '?' : '&';
    target += text;
  };
  if (options.consistency == Consistency::kLocal) append_parameter("consistency=local");
  if (options.min_version) {
    append_parameter("min_version=");
    target += std::to_string(options.min_version->value);
  }
  if (options.at_version) append_parameter(fmt::format("at_version={}", *options.at_version));
  return target;
}

std::string FormatLocalTotalTarget(Version min_version) {
  return AppendReadOptions("/v1/tree", {min_version, Consistency::kLocal});
}

}  // namespace spantree
