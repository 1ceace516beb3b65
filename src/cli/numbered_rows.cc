#include "cli/numbered_rows.h"

namespace spantree {

NumberedRows::NumberedRows(const ClientOptions& client_options, const ImportOptions& options,
                           uint64_t skipped_row_count)
    : command_(client_options),
      first_link_id_(*options.csv.first_link_id),
      replaces_links_(options.replaces_links),
      checked_row_count_(skipped_row_count) {
  fmt::print(stderr, "no link_id column: rows are numbered from {}\n", first_link_id_);
}

void NumberedRows::GuardIds(SessionId session) {
  const boost::json::value guard =
      command_.SendRequest("POST", fmt::format("/v1/link-ids/guard?session={}&first_link_id={}",
                                               session, first_link_id_ + checked_row_count_));
  const Version version(guard.at("version").to_number<uint64_t>());
  command_.AwaitVersion(version);
  needs_check_ = version != Version();
}

void NumberedRows::CheckIdsAreUnused(uint64_t last_row) {
  while (needs_check_ && checked_row_count_ < last_row) {
    const uint64_t row_count = std::min<uint64_t>(kMaxLinksPerQuery, last_row - checked_row_count_);
    if (const auto id = FindStoredLinkId(first_link_id_ + checked_row_count_, row_count)) {
      throw InputError(fmt::format(
          "a numbered row would replace the stored link {}; pass --first-link-id or --replace",
          *id));
    }
    checked_row_count_ += row_count;
  }
}

void NumberedRows::WarnOfRemainingLink(uint64_t row_count) {
  const LinkId next_id = first_link_id_ + row_count;
  if (!replaces_links_ || !FindStoredLinkId(next_id, 1)) return;
  fmt::print(stderr,
             "warning: link {} follows the last row and remains stored; if the input had more "
             "rows before, delete their links\n",
             next_id);
}

std::optional<LinkId> NumberedRows::FindStoredLinkId(LinkId first_id, uint64_t id_count) {
  LinksQuery query;
  for (uint64_t index = 0; index < id_count; ++index) query.link_ids.push_back(first_id + index);
  const boost::json::value response = command_.AnswerAnalysis(query);
  for (const boost::json::value& result : response.at("results").as_array()) {
    if (result.at("link").is_null()) continue;
    return LinkId(ParseUnsigned("link_id", result.at("link").at("link_id").as_string()));
  }
  return std::nullopt;
}

}  // namespace spantree
