#include "http/messages.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <boost/nowide/utf/convert.hpp>
#include <boost/url/parse.hpp>

#include "format/fields.h"
#include "format/json_responses.h"
#include "graph/check.h"

namespace spantree {
namespace {

unsigned GetHttpStatus(wire::ErrorCode code) {
  switch (code) {
    case wire::INVALID_ARGUMENT:
      return 400;
    case wire::UNAUTHENTICATED:
      return 401;
    case wire::FORBIDDEN:
      return 403;
    case wire::NOT_FOUND:
      return 404;
    case wire::SEQUENCE_CONFLICT:
    case wire::CLUSTER_EXISTS:
    case wire::CONFLICT:
      return 409;
    case wire::SESSION_EXPIRED:
    case wire::HISTORY_TRUNCATED:
    case wire::SNAPSHOT_EXPIRED:
      return 410;
    case wire::TOO_LARGE:
      return 413;
    case wire::OVERLOADED:
      return 429;
    case wire::UNAVAILABLE:
    case wire::DISK_FULL:
    case wire::MEMORY_FULL:
      return 503;
    case wire::OUTCOME_UNKNOWN:
      return 504;
    default:
      return 500;
  }
}

}  // namespace

RequestTarget::RequestTarget(std::string_view target) {
  const auto url = target.starts_with('/') ? boost::urls::parse_origin_form(target)
                                           : boost::urls::parse_absolute_uri(target);
  if (!url) throw InputError(fmt::format("request target {} is not a URL", QuoteValue(target)));
  path_ = url->path();
  for (auto parameter : url->params()) {
    if (parameter.key.empty() && !parameter.has_value) continue;
    parameters_.emplace_back(std::move(parameter.key), std::move(parameter.value));
  }
}

void RequestTarget::CheckParameters(std::span<const std::string_view> names) const {
  for (const auto& [name, value] : parameters_) {
    if (name.empty() || std::ranges::count(names, name) == 0) {
      const auto used_names = names.first(names.size() - std::ranges::count(names, ""));
      throw InputError(fmt::format("parameter {} is unknown; this path accepts [{}]",
                                   QuoteValue(name), fmt::join(used_names, ", ")));
    }
    if (FindParameter(name)->data() != value.data()) {
      throw InputError(fmt::format("parameter {} appears twice", name));
    }
  }
}

std::optional<std::string_view> RequestTarget::FindParameter(std::string_view name) const {
  for (const auto& [key, value] : parameters_) {
    if (key == name) return value;
  }
  return std::nullopt;
}

uint64_t RequestTarget::GetUnsigned(std::string_view name) const {
  return ParseUnsigned(name, FindParameter(name).value_or(""));
}

bool RequestTarget::GetFlag(std::string_view name) const {
  const std::string_view text = FindParameter(name).value_or("false");
  if (text != "true" && text != "false") {
    throw InputError(fmt::format("{} {} is not true or false", name, QuoteValue(text)));
  }
  return text == "true";
}

Error ConvertToPublicError(Error error) {
  if (error.code >= wire::TIMEOUT) error.code = wire::UNAVAILABLE;
  const std::string_view message = error.message;
  error.message = boost::nowide::utf::convert_string<char>(message.begin(), message.end());
  return error;
}

Response MakeErrorResponse(const Error& error) {
  const Error public_error = ConvertToPublicError(error);
  Response response{.body = FormatError(public_error), .status = GetHttpStatus(public_error.code)};
  if (response.status == 401) response.extra_headers = "WWW-Authenticate: Bearer\r\n";
  if (response.status == 429 || response.status == 503)
    response.extra_headers = "Retry-After: 1\r\n";
  return response;
}

Response MakeWriteErrorResponse(Error error) {
  if (error.code == wire::TIMEOUT) error.code = wire::OUTCOME_UNKNOWN;
  return MakeErrorResponse(error);
}

}  // namespace spantree
