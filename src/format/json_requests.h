// The JSON bodies of POST /v1/updates and POST /v1/queries. A number is read from its digits, never
// through a double. A parser throws an InputError that names the field, the row and the value.
#pragma once

#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "format/read_options.h"
#include "graph/query.h"
#include "graph/update.h"

namespace spantree {

class SiteNameCollector;
struct SiteResolver;

struct UpdatesRequest {
  std::optional<SessionId> session;
  std::optional<uint64_t> sequence;
  std::vector<Update> updates;
};

struct QueriesRequest {
  std::optional<Version> min_version;
  std::vector<Query> queries;
  std::optional<Consistency> consistency;
  std::optional<Version> at_version;
};

// Both stop after the first row above the per-request limit, which the caller enforces.
UpdatesRequest ParseUpdatesRequest(std::string_view json, SiteNameCollector* site_names = nullptr);
QueriesRequest ParseQueriesRequest(std::string_view json, SiteResolver* resolver = nullptr);

std::string FormatUpdatesRequest(const UpdatesRequest& request);
std::string FormatQueriesRequest(std::span<const Query> queries);

}  // namespace spantree
