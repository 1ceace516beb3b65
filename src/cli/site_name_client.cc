#include "cli/site_name_client.h"

#include <fmt/ranges.h>

#include <boost/json/serialize.hpp>

#include "format/unicode_text.h"

namespace spantree {

void SiteNameClient::AddNewNames(const SiteNameTable& names, bool needs_check) {
  boost::json::array sites;
  bool has_non_nfc_name = false;
  for (const std::string_view name :
       SplitSiteNames(std::string_view(names.lines()).substr(added_byte_count_))) {
    unsent_ids_.insert(HashSiteName(name));
    if (!needs_check) continue;
    const bool is_nfc = ConvertToNfc(name) == name;
    if (is_nfc) sites.emplace_back(boost::json::object{{"name", name}});
    has_non_nfc_name |= !is_nfc;
  }
  // The dry run would convert such a name, which name_bytes stores as written.
  if (has_non_nfc_name) FetchAllNamesOnce().FindNewLines(names.lines());
  added_byte_count_ = names.lines().size();
  if (sites.empty()) return;
  // A SiteNameCollector has already checked for suspect names.
  command_.SendRequest("POST", "/v1/sites/add?dry_run=true&literal_names=true",
                       R"({"sites":)" + serialize(sites) + "}");
}

std::string SiteNameClient::TakeUnsentNames(const SiteNameTable& names,
                                            std::span<const Update> rows) {
  std::string lines;
  if (unsent_ids_.empty()) return lines;
  for (const Update& row : rows) {
    for (const SiteId site : {row.link.site_a, row.link.site_b}) {
      if (unsent_ids_.erase(site) > 0) lines.append(names.FindName(site)) += '\n';
    }
  }
  return lines;
}

const SiteNameTable& SiteNameClient::FetchNames(std::vector<SiteId> ids) {
  // They take 3.2 kB. nginx limits a request line to 8 KiB.
  constexpr size_t kMaxIdsPerUrl = 150;
  constexpr size_t kMaxUrlCount = 8;
  std::ranges::sort(ids);
  ids.erase(std::ranges::unique(ids).begin(), ids.end());
  std::erase_if(ids, [&](SiteId id) { return !fetched_names_.FindName(id).empty(); });
  if (ids.empty() || !fetches_names_) return fetched_names_;
  if (ids.size() > kMaxUrlCount * kMaxIdsPerUrl && TryFetchAllNames()) return fetched_names_;
  // A node finds ids in its own copy of the names, whereas the list of all needs a log majority.
  for (size_t start = 0; start < ids.size(); start += kMaxIdsPerUrl) {
    const auto part = std::span(ids).subspan(start, std::min(kMaxIdsPerUrl, ids.size() - start));
    FetchTarget(fmt::format("/v1/sites?site_ids={}", fmt::join(part, ",")));
  }
  return fetched_names_;
}

// Names are stored before their links, so one fetch after the export's start has them all.
const SiteNameTable& SiteNameClient::FetchExportedNames(std::vector<SiteId> ids) {
  if (!fetches_names_ || ids.empty()) return fetched_names_;
  // The list needs the log's majority, and on a full node the memory that the export holds.
  has_fetched_all_ = has_fetched_all_ || TryFetchAllNames();
  return has_fetched_all_ ? fetched_names_ : FetchNames(std::move(ids));
}

const SiteNameTable& SiteNameClient::FetchAllNames() { return FetchTarget("/v1/sites"); }

bool SiteNameClient::TryFetchAllNames() {
  constexpr Duration kListingTimeout = std::chrono::seconds(3);
  if (has_listing_failed_) return false;
  ClientOptions options = command_.options();
  options.retry_timeout = std::min(options.retry_timeout, kListingTimeout);
  boost::asio::io_context io_context(1);
  Client client(io_context, std::move(options));
  const auto response = RunUntilComplete<boost::json::value>(io_context, [&](const auto& callback) {
    client.SendRequest("GET", "/v1/sites", "", callback);
  });
  has_listing_failed_ = !response;
  if (response) AddFetchedNames(*response);
  return !has_listing_failed_;
}

bool SiteNameClient::EnsureAllNames() {
  // The list needs the log's majority, which these reads do not.
  if (command_.options().consistency != Consistency::kLocal && !command_.options().at_version) {
    FetchAllNamesOnce();
  } else if (!has_fetched_all_) {
    has_fetched_all_ = TryFetchAllNames();
  }
  return has_fetched_all_;
}

SiteNameCollector SiteNameClient::MakeCollector(bool has_literal_names) {
  const auto is_stored_name = [this](std::string_view name) {
    const SiteId id = HashSiteName(name);
    return (EnsureAllNames() ? fetched_names_ : FetchNames({id})).FindName(id) == name;
  };
  return SiteNameCollector(has_literal_names, is_stored_name,
                           std::bind_front(&SiteNameClient::FindStoredVariant, this));
}

std::string SiteNameClient::FindStoredVariant(std::string_view name, uint64_t key) {
  const SiteNameTable& names = fetched_names_;
  if (!EnsureAllNames() || names.FindName(HashSiteName(name)) == name) return {};
  look_alike_index_.AddLines(
      std::string_view(names.lines()).substr(look_alike_index_.lines().size()));
  return look_alike_index_.FindVariant(key);
}

SiteId SiteNameClient::ResolveSite(std::string_view field_name, std::string_view text) {
  SiteResolver resolver;
  const SiteId id = resolver.ResolveSite(field_name, text);
  if (resolver.name_ids.empty()) return id;
  resolver.stored_names =
      FetchTarget(fmt::format("/v1/sites?site_ids={}", fmt::join(resolver.name_ids, ",")));
  return resolver.ResolveSite(field_name, text);
}

const SiteNameTable& SiteNameClient::FetchTarget(const std::string& target) {
  boost::json::value response;
  try {
    response = command_.SendRequest("GET", target);
  } catch (const std::runtime_error& error) {
    throw std::runtime_error(fmt::format(
        "cannot fetch site names (a read of ids with --site-ids needs none): {}", error.what()));
  }
  AddFetchedNames(response);
  return fetched_names_;
}

void SiteNameClient::AddFetchedNames(const boost::json::value& response) {
  for (const boost::json::value& site : response.at("sites").as_array()) {
    fetched_names_.AddName(site.at("name").as_string());
  }
}

}  // namespace spantree
