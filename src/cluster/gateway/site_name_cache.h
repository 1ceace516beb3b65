// Answers a gateway's lookups of site names, so that the log leader's work per request is small.
//
// A stored name never changes, but only the leader knows that a name is absent. For a large lookup
// the cache extends its copy of the leader's list, which only grows, by one page per call, with one
// call at a time.
#pragma once

#include "graph/site_names.h"
#include "log/log_client.h"
#include "log/witness.h"

namespace spantree {

class SiteNameCache {
 public:
  SiteNameCache(Runtime& runtime, LogClient& log, const Witness& witness)
      : runtime_(runtime), log_(log), witness_(witness) {}

  // Linearizable unless is_local is set. Without ids, it finds all names, or with a known_checksum
  // their next page.
  void FindNames(const wire::SiteIds& sites, Callback<wire::CatalogReply> callback);
  // Extends the copy to the `byte_count` of the leader's list, so that names resolve in a
  // partition.
  void PrefetchNames(uint64_t byte_count);

 private:
  struct Lookup {
    wire::SiteIds sites;
    Callback<wire::CatalogReply> callback;  // Null after its timeout.
    uint64_t min_call_number = 0;           // An earlier call was sent before it arrived.
  };

  void DropNamesAfterReset();
  void FetchNextPage();
  void HandlePage(const Result<wire::CatalogReply>& page);
  void IndexNames(std::string_view lines);
  wire::CatalogReply MakeReply(const wire::SiteIds& sites) const;

  Runtime& runtime_;
  LogClient& log_;
  const Witness& witness_;
  uint64_t reset_count_ = witness_.reset_count();  // Another history may lack cached names.
  std::string listed_lines_;  // A prefix of the leader's SiteNameTable::lines().
  SiteNameTable names_;       // These, and the results of small lookups.
  std::vector<std::shared_ptr<Lookup>> lookups_;
  uint64_t prefetch_byte_count_ = 0;
  uint64_t call_count_ = 0;
  bool is_fetching_ = false;
};

}  // namespace spantree
