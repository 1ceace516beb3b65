// Blocking access to a cluster's site names. It has connections of its own, so it can be used
// within a callback of the command's client, or on another thread.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>

#include "cli/client_command.h"
#include "format/look_alike_index.h"
#include "format/site_fields.h"
#include "format/site_name_collector.h"

namespace spantree {

inline constexpr const char* kSiteIdsDescription = "Print the ids of sites instead of their names";

// Every method throws std::runtime_error if the cluster refuses or does not answer.
class SiteNameClient {
 public:
  // Unless `fetches_names`, FetchNames finds nothing.
  explicit SiteNameClient(const ClientOptions& options, bool fetches_names = true)
      : command_(options), fetches_names_(fetches_names) {}

  // Adds the names that `names` has gained since the last call. With `needs_check` it throws unless
  // the cluster could store them.
  void AddNewNames(const SiteNameTable& names, bool needs_check);
  // Returns the lines of the added names that `rows` use, and that no earlier call has returned.
  std::string TakeUnsentNames(const SiteNameTable& names, std::span<const Update> rows);
  // Later results have these names, whether or not they are stored.
  void AddKnownNames(const SiteNameTable& names) { fetched_names_.AddLines(names.lines()); }
  // The result has at least the stored names of `ids`.
  const SiteNameTable& FetchNames(std::vector<SiteId> ids);
  const SiteNameTable& FetchNamesOfChange(const TreeChange& change) {
    FetchNames(FindNamedSites(change.removed));
    return FetchNames(FindNamedSites(change.added));
  }
  // FetchNames for one part of an export that has started.
  const SiteNameTable& FetchExportedNames(std::vector<SiteId> ids);
  const SiteNameTable& FetchAllNames();
  // Returns false if this call or an earlier one failed within a short timeout, as it does without
  // a log majority.
  bool TryFetchAllNames();
  const SiteNameTable& FetchAllNamesOnce() {
    return std::exchange(has_fetched_all_, true) ? fetched_names_ : FetchAllNames();
  }
  // Like FetchAllNamesOnce, but a local read returns false instead of waiting for a log majority.
  bool EnsureAllNames();
  // Returns a collector that looks up stored names in this object, which must outlive it.
  SiteNameCollector MakeCollector(bool has_literal_names);
  // `text` is an id or a stored name.
  SiteId ResolveSite(std::string_view field_name, std::string_view text);
  std::string InsertNames(std::string_view json) {
    return InsertSiteNames(json, FetchNames(FindNamedSites(json)));
  }

  const SiteNameTable& fetched_names() const { return fetched_names_; }

 private:
  // A SiteNameCollector::StoredVariantLookup.
  std::string FindStoredVariant(std::string_view name, uint64_t key);
  const SiteNameTable& FetchTarget(const std::string& target);
  void AddFetchedNames(const boost::json::value& response);

  ClientCommand command_;
  bool fetches_names_;
  bool has_fetched_all_ = false;
  bool has_listing_failed_ = false;
  SiteNameTable fetched_names_;
  LookAlikeIndex look_alike_index_;  // Of a prefix of `fetched_names_`.
  size_t added_byte_count_ = 0;
  boost::unordered_flat_set<SiteId> unsent_ids_;
};

}  // namespace spantree
