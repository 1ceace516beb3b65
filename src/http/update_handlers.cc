#include "format/csv_validation.h"
#include "format/csv_writer.h"
#include "format/fields.h"
#include "format/json_requests.h"
#include "format/json_responses.h"
#include "format/json_sources.h"
#include "format/text_decoder.h"
#include "http/handlers.h"
#include "http/site_names.h"
#include "rpc/timeouts.h"

namespace spantree {
namespace {

// The parsed updates, and their encoded and packed forms.
constexpr size_t kWorkingBytesPerUpdate = 160;
constexpr size_t kDecodedBlockBytes = 64 << 10;
// White space and a byte order mark.
constexpr std::string_view kIgnoredLeadingBytes = " \t\r\n\xef\xbb\xbf";

// Without the parameter `names`, a site that may be a name is refused.
CsvOptions ParseCsvOptions(const RequestTarget& target, SiteNameCollector& names) {
  CsvOptions options;
  options.detects_site_names = options.refuses_site_names = !target.FindParameter("names");
  if (options.detects_site_names || target.GetFlag("names")) options.site_names = &names;
  if (const auto separator = target.FindParameter("decimal_separator")) {
    options.decimal_separator = ParseDecimalSeparator(*separator);
  }
  options.layout.column_mapping = target.FindParameter("columns").value_or("");
  if (const auto text = target.FindParameter("delimiter"))
    options.layout.delimiter = ParseDelimiter(*text);
  options.layout.has_header = !target.FindParameter("header") || target.GetFlag("header");
  if (target.FindParameter("row_names")) options.layout.has_row_names = target.GetFlag("row_names");
  options.encoding = target.FindParameter("encoding").value_or("");
  if (const auto cost = target.FindParameter("cost")) {
    options.constant_cost = ParseConstantCost(*cost, options.decimal_separator);
  }
  options.rounds_costs = target.GetFlag("round_costs");
  options.ignores_extra_columns = target.GetFlag("ignore_extra_columns");
  return options;
}

// For a body that is not CSV. The listed values describe every such body.
void CheckCsvParametersAreUnused(const RequestTarget& target, std::string_view body_format) {
  constexpr auto kNeutralValues = std::to_array<std::pair<std::string_view, std::string_view>>(
      {{"decimal_separator", "point"},
       {"columns", ""},
       {"delimiter", ""},
       {"header", "true"},
       {"row_names", "false"},
       {"encoding", "utf-8"},
       {"cost", ""},
       {"round_costs", "false"},
       {"ignore_extra_columns", "false"}});
  for (const auto& [name, neutral_value] : kNeutralValues) {
    if (IsAnyWord(target.FindParameter(name).value_or(neutral_value), {neutral_value})) continue;
    throw InputError(fmt::format("parameter {} applies only to a CSV body, but the body is {}",
                                 name, body_format));
  }
}

// `curl -d` labels every body as a form, so any body but text/csv may be JSON or CSV.
bool IsJsonBody(const Request& request, std::string_view body) {
  const size_t start = body.find_first_not_of(kIgnoredLeadingBytes);
  return request.encoding != UpdateEncoding::kCsv && start != body.npos &&
         (body[start] == '{' || body[start] == '[');
}

UpdatesRequest ParseTextBody(const Request& request, std::string_view body,
                             SiteNameCollector& names) {
  if (body.find_first_not_of(kIgnoredLeadingBytes) == body.npos)
    throw InputError("the body is empty; expected JSON or CSV");
  if (IsJsonBody(request, body)) {
    CheckCsvParametersAreUnused(request.target, "JSON");
    return ParseUpdatesRequest(body, request.target.GetFlag("names") ? &names : nullptr);
  }
  if (body.find_first_of("\r\n") == body.npos) {
    throw InputError(fmt::format(
        "the body {} is neither a JSON object nor a CSV header with rows; curl -d removes line "
        "breaks from a file, --data-binary keeps them",
        QuoteValue(body)));
  }
  CsvOptions options = ParseCsvOptions(request.target, names);
  options.is_api_encoding = request.encoding == UpdateEncoding::kCsv &&
                            body.substr(0, body.find_first_of("\r\n")) ==
                                kUpdatesCsvHeader.substr(0, kUpdatesCsvHeader.size() - 1);
  return {.updates = ReadValidatedCsv(body, options, kMaxUpdatesPerRequest + 1)};
}

// Clients that send `true` or `last` accept only status 200, which promises visibility.
BulkRole ParseBulkParameter(const RequestTarget& target) {
  const std::string_view value = target.FindParameter("bulk").value_or("false");
  if (value == "false" || value == "true" || value == "last") return BulkRole::kNone;
  if (value == "stage") return BulkRole::kContinuation;
  if (value == "stage_last") return BulkRole::kEnd;
  throw InputError(
      fmt::format("bulk {} is invalid; expected stage, stage_last or false", QuoteValue(value)));
}

size_t GetAppendedByteCount(const Request& request) {
  return request.target.FindUnsigned<size_t>("name_bytes").value_or(0);
}

// The last name_bytes of the body have one name per line. They are stored as written, because the
// updates already hold their hashes. Adds them to `names`, and returns the rest of the body.
std::string_view ParseAppendedNames(const Request& request, bool checks_names,
                                    SiteNameCollector& names) {
  const size_t byte_count = GetAppendedByteCount(request);
  const std::string_view body = request.body;
  if (byte_count > body.size() || (byte_count > 0 && !body.ends_with('\n'))) {
    throw InputError(
        fmt::format("name_bytes is {}, but the body of {} bytes does not end with that many bytes "
                    "of names, each followed by a line feed",
                    byte_count, body.size()));
  }
  if (byte_count > kMaxSiteNameTableBytes) {
    throw InputError(fmt::format("name_bytes is {}, but a cluster holds at most {} bytes of names",
                                 byte_count, kMaxSiteNameTableBytes));
  }
  const size_t offset = body.size() - byte_count;
  for (std::string_view lines = body.substr(offset); !lines.empty();) {
    const std::string_view name = lines.substr(0, lines.find('\n'));
    CheckSiteName("an appended name", name);
    if (checks_names) {
      names.AddHashedName("an appended name", name);
    } else {
      names.table().AddName(name);
    }
    lines.remove_prefix(name.size() + 1);
  }
  return body.substr(0, offset);
}

// A line ends with LF, CRLF or CR, and one text can mix them. Stops at kMaxUpdatesPerRequest.
size_t CountLineEnds(std::string_view text) {
  size_t count = 0;
  for (const char line_end : {'\n', '\r'}) {
    for (size_t index = text.find(line_end); index != text.npos && count < kMaxUpdatesPerRequest;
         index = text.find(line_end, index + 1)) {
      if (!text.substr(index).starts_with("\r\n")) ++count;
    }
  }
  return count;
}

// Much faster than parsing. It can be too high for a body with blank lines or unusual names. For an
// invalid body it covers the updates before the error, which the parser reports.
size_t EstimateUpdateCount(const Request& request, std::string_view body) {
  size_t count = 0;
  try {
    if (request.encoding == UpdateEncoding::kBinary) return ValidateEncodedUpdates(body);
    // A JSON object can span several lines.
    if (IsJsonBody(request, body)) return std::ranges::count(body, '{');
    const std::string_view encoding = request.target.FindParameter("encoding").value_or("");
    if (encoding.empty()) return CountLineEnds(body);
    // In UTF-7, a line end need not contain the byte of LF or CR.
    std::string block(kDecodedBlockBytes, '\0');
    for (TextDecoder decoder(encoding, body, nullptr); !decoder.is_at_end();)
      count += CountLineEnds(std::string_view(block).substr(0, decoder.ReadText(block)));
    return count;
  } catch (const InputError&) {
    return count;
  }
}

struct BodyEstimate {
  size_t update_count = 0;
  size_t working_bytes = 0;
};

BodyEstimate EstimateBody(const Request& request) {
  std::string_view body = request.body;
  const std::string_view appended_names =
      body.substr(body.size() - std::min(GetAppendedByteCount(request), body.size()));
  body.remove_suffix(appended_names.size());
  // The parser stops at the limit.
  const size_t update_count = std::min(EstimateUpdateCount(request, body), kMaxUpdatesPerRequest);
  size_t name_count = std::ranges::count(appended_names, '\n');
  size_t name_bytes = appended_names.size();
  if (request.encoding != UpdateEncoding::kBinary && request.target.GetFlag("names")) {
    name_count += 2 * update_count;
    name_bytes += body.size();
  }
  return {update_count,
          update_count * kWorkingBytesPerUpdate + EstimateSiteNameMemory(name_count, name_bytes)};
}

// Leaves `encoded_updates` empty for a binary body, which the caller moves there.
Result<WriteRequest> ParseWriteRequest(const Request& request, SiteNameCollector names) {
  const bool checks_appended_names = request.target.GetFlag("check_appended_names");
  const std::string_view text = ParseAppendedNames(request, checks_appended_names, names);
  const size_t literal_name_count =
      checks_appended_names ? 0 : std::ranges::count(names.table().lines(), '\n');
  const bool is_binary = request.encoding == UpdateEncoding::kBinary;
  if (is_binary) CheckCsvParametersAreUnused(request.target, "binary");
  const UpdatesRequest body = is_binary ? UpdatesRequest() : ParseTextBody(request, text, names);
  const size_t update_count = is_binary ? ValidateEncodedUpdates(text) : body.updates.size();
  if (update_count > kMaxUpdatesPerRequest) {
    return Error{wire::TOO_LARGE,
                 fmt::format("the request has more than {} updates", kMaxUpdatesPerRequest)};
  }
  std::optional<std::string> offset(request.target.FindParameter("offset"));
  if (offset) CheckSourceOffset(*offset);
  if (update_count == 0 && !offset) throw InputError("updates is empty; expected at least one row");

  const auto session = MergeParameter(request.target, "session", body.session);
  const auto sequence = MergeParameter(request.target, "sequence", body.sequence);
  if (session && !sequence) throw InputError(fmt::format("session {} needs a sequence", *session));
  if (sequence && !session) throw InputError(fmt::format("sequence {} needs a session", *sequence));
  if (sequence == 0U) throw InputError("sequence 0 is invalid; the first sequence is 1");
  wire::LookAlikeKeys look_alike_keys = ComputeLookAlikeKeys(names.table());
  look_alike_keys.set_literal_name_count(literal_name_count);
  return WriteRequest{session,
                      sequence.value_or(0),
                      static_cast<uint32_t>(update_count),
                      is_binary ? std::string() : EncodeUpdates(body.updates),
                      ParseBulkParameter(request.target),
                      names.table().lines(),
                      request.target.FindUnsigned<uint64_t>("job_checksum"),
                      std::move(look_alike_keys),
                      /*is_abandoned=*/{},
                      std::move(offset)};
}

}  // namespace

HandlerResult HandleCreateSession(Connection& connection, Request&) {
  const auto session = co_await connection.CallApi<SessionId>(&Api::CreateSession);
  if (!session) co_return MakeErrorResponse(session.error());
  co_return Response{FormatSession(*session)};
}

HandlerResult HandleRenewSession(Connection& connection, Request& request) {
  wire::CatalogRequest call;
  call.set_renew_session(request.target.GetUnsigned("session"));
  const auto reply = co_await CallCatalog(connection, std::move(call));
  if (!reply) co_return MakeWriteErrorResponse(reply.error());
  const std::chrono::duration<double> timeout = Duration(reply->session_timeout_us());
  co_return Response{fmt::format("{{\"timeout_s\":{}}}\n", timeout.count())};
}

HandlerResult HandleCloseSession(Connection& connection, Request& request) {
  wire::CatalogRequest call;
  call.set_close_session(ParseUnsigned("session", request.path_argument));
  const auto reply = co_await CallCatalog(connection, std::move(call));
  co_return reply ? Response{"{}\n"} : MakeWriteErrorResponse(reply.error());
}

Awaitable<Result<WriteRequest>> ParseUpdatesBody(Connection& connection, Request& request) {
  // Validating a binary body of 4 MiB takes less than 1 ms.
  const bool is_binary = request.encoding == UpdateEncoding::kBinary;
  const size_t name_byte_count = GetAppendedByteCount(request);
  const bool is_bulk = request.body.size() >= (is_binary ? 4 << 20 : kMinBulkBodyBytes) ||
                       name_byte_count >= kMinBulkBodyBytes;
  if (request.body.size() >= kMinBulkBodyBytes) {
    const auto estimate =
        co_await connection.RunWork<BodyEstimate>(is_bulk, [&] { return EstimateBody(request); });
    if (!estimate) co_return estimate.error();
    if (const auto error = connection.ReserveWorkingMemory(estimate->working_bytes))
      co_return *error;
    connection.ExtendCallTimeout(Timeouts::GetLargeRequestAllowance(estimate->update_count));
  }
  auto write =
      co_await ParseWithSiteNames<WriteRequest>(connection, is_bulk, [&](SiteResolver& resolver) {
        return ParseWriteRequest(request, MakeSiteNameCollector(request.target, resolver));
      });
  if (write && is_binary) {
    request.body.resize(request.body.size() - name_byte_count);
    write->encoded_updates = std::move(request.body);
  }
  // The response may take seconds.
  std::string().swap(request.body);
  co_return write;
}

HandlerResult HandleUpdates(Connection& connection, Request& request) {
  auto write = co_await ParseUpdatesBody(connection, request);
  if (!write) co_return MakeErrorResponse(write.error());

  // Without a session, nothing else keeps a delayed write from following its client's next one.
  const auto handler_token = std::make_shared<std::monostate>();
  if (!write->session) write->is_abandoned = connection.MakeAbandonmentCheck(handler_token);
  const bool is_staged = write->bulk_role != BulkRole::kNone;
  const bool has_updates = write->update_count > 0;
  const auto range = co_await connection.CallApi<VersionRange>(&Api::Write, std::move(*write));
  if (!range) co_return MakeWriteErrorResponse(range.error());
  if (!has_updates) co_return Response{"{}\n"};
  connection.context().counters.acknowledged_update_count += range->last - range->first + 1;
  if (!is_staged) connection.RaiseVersionFloor(range->last);
  co_return is_staged ? Response{FormatStagedVersionRange(*range), 202}
                      : Response{FormatVersionRange(*range)};
}

}  // namespace spantree
