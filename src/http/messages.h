// Requests and responses as the handlers see them, without Beast's types.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "format/content_types.h"
#include "io/result.h"

namespace spantree {

class RequestTarget {
 public:
  // Throws InputError.
  explicit RequestTarget(std::string_view target);

  // Throws InputError for a parameter that is repeated or not among `names`: a misspelled
  // `session` or `from_version` would silently void a guarantee.
  void CheckParameters(std::span<const std::string_view> names) const;
  std::optional<std::string_view> FindParameter(std::string_view name) const;
  // Both throw InputError for a malformed value, and the second for an absent one.
  template <class Integer>
  std::optional<Integer> FindUnsigned(std::string_view name) const {
    return FindParameter(name) ? std::optional(Integer(GetUnsigned(name))) : std::nullopt;
  }
  uint64_t GetUnsigned(std::string_view name) const;
  // False if absent. Throws InputError for a value other than true or false.
  bool GetFlag(std::string_view name) const;

  const std::string& path() const { return path_; }

 private:
  std::string path_;
  std::vector<std::pair<std::string, std::string>> parameters_;
};

struct Request {
  RequestTarget target;
  UpdateEncoding encoding = UpdateEncoding::kJson;  // By Content-Type; kJson for an unknown one.
  std::string body;
  std::string path_argument;          // The path segment that matches the route's {placeholder}.
  std::optional<size_t> route_index;  // Into ListRoutes().
};

struct Response {
  std::string body;
  unsigned status = 200;
  std::string_view content_type = "application/json";
  std::string extra_headers;  // Each ends with CRLF.
};

// Replaces the codes that are used between nodes only, and bytes of the message that are not UTF-8.
Error ConvertToPublicError(Error error);
Response MakeErrorResponse(const Error& error);
// For the result of a call that changes state, which may still take effect after its TIMEOUT.
Response MakeWriteErrorResponse(Error error);

}  // namespace spantree
