#include "format/json_sources.h"

#include <algorithm>
#include <cctype>

#include "format/fields.h"
#include "format/unicode_text.h"
#include "graph/check.h"

namespace spantree {

void CheckSourceName(std::string_view name) {
  const auto is_alphanumeric = [](unsigned char byte) {
    return byte < 128 && std::isalnum(byte) != 0;
  };
  const auto is_valid = [&](char byte) {
    return is_alphanumeric(byte) || std::string_view("._:-").find(byte) != std::string_view::npos;
  };
  if (name.empty() || name.size() > kMaxSourceNameBytes || !is_alphanumeric(name[0]) ||
      !std::ranges::all_of(name, is_valid)) {
    throw InputError(
        fmt::format("the source name {} is invalid; expected 1 to {} characters of A-Z a-z 0-9 . _ "
                    ": -, starting with a letter or digit",
                    QuoteValue(name), kMaxSourceNameBytes));
  }
}

void CheckSourceOffset(std::string_view offset) {
  if (offset.empty() || offset.size() > kMaxSourceOffsetBytes) {
    throw InputError(
        fmt::format("offset has {} bytes; expected 1 to {}", offset.size(), kMaxSourceOffsetBytes));
  }
  if (!IsUtf8(offset)) {
    throw InputError(fmt::format(
        "offset {} is not UTF-8; encode binary data as text, such as Base64", QuoteValue(offset)));
  }
}

boost::json::object FormatSource(const SourceState& source) {
  boost::json::object fields = {{"name", source.name},
                                {"offset", nullptr},
                                {"updates_after_offset", source.updates_after_offset},
                                {"session", nullptr}};
  if (source.offset) fields["offset"] = *source.offset;
  if (source.session) fields["session"] = std::to_string(source.session->value);
  return fields;
}

boost::json::array FormatSources(const std::vector<SourceState>& sources) {
  boost::json::array array;
  for (const SourceState& source : sources) array.push_back(FormatSource(source));
  return array;
}

SourceState ParseSource(const boost::json::value& fields) {
  SourceState source{
      .name = std::string(fields.at("name").as_string()),
      .updates_after_offset = fields.at("updates_after_offset").to_number<uint64_t>()};
  if (const auto* offset = fields.at("offset").if_string()) source.offset.emplace(*offset);
  if (const auto* session = fields.at("session").if_string()) {
    source.session = SessionId(ParseUnsigned("session", *session));
  }
  return source;
}

std::vector<SourceState> ParseSources(const boost::json::value& document) {
  const boost::json::array& array = document.at("sources").as_array();
  std::vector<SourceState> sources(array.size());
  std::ranges::transform(array, sources.begin(), ParseSource);
  return sources;
}

}  // namespace spantree
