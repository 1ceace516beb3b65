#include "cluster/gateway/site_name_cache.h"

#include "graph/check.h"
#include "io/checksum.h"
#include "log/catalog.h"

namespace spantree {
namespace {

// Their names take at most 256 KiB.
constexpr int kMaxIdsPerCall = 1024;

}  // namespace

void SiteNameCache::DropNamesAfterReset() {
  const uint64_t reset_count = witness_.reset_count();
  if (std::exchange(reset_count_, reset_count) != reset_count) {
    listed_lines_.clear();
    names_ = {};
  }
}

void SiteNameCache::PrefetchNames(uint64_t byte_count) {
  DropNamesAfterReset();
  prefetch_byte_count_ = byte_count;
  FetchNextPage();
}

void SiteNameCache::FindNames(const wire::SiteIds& sites, Callback<wire::CatalogReply> callback) {
  DropNamesAfterReset();
  wire::CatalogReply cached;
  if (sites.is_local() && sites.ids().empty()) cached.set_site_names(names_.lines());
  if (AppendSiteNames(names_, sites, *cached.mutable_site_names()) || sites.is_local())
    return callback(std::move(cached));
  if (!sites.ids().empty() && sites.ids_size() <= kMaxIdsPerCall) {
    wire::CatalogRequest request;
    *request.mutable_find_site_names()->mutable_ids() = sites.ids();
    return log_.CallCatalog(std::move(request), [this, callback = std::move(callback)](
                                                    Result<wire::CatalogReply> reply) {
      if (reply) IndexNames(reply->site_names());
      callback(std::move(reply));
    });
  }
  lookups_.push_back(std::make_shared<Lookup>(Lookup{sites, std::move(callback), call_count_ + 1}));
  // The pages that have arrived by then serve the next attempt.
  runtime_.Schedule(Timeouts::kMaxCallTimeout, [weak_lookup = std::weak_ptr(lookups_.back())] {
    if (const auto lookup = weak_lookup.lock()) {
      std::exchange(lookup->callback, nullptr)(Error{
          wire::UNAVAILABLE, "the node is still fetching the site names from the log leader"});
    }
  });
  FetchNextPage();
}

void SiteNameCache::FetchNextPage() {
  if (lookups_.empty() && listed_lines_.size() >= prefetch_byte_count_) return;
  if (std::exchange(is_fetching_, true)) return;
  ++call_count_;
  wire::CatalogRequest request;
  request.mutable_find_site_names()->set_known_byte_count(listed_lines_.size());
  request.mutable_find_site_names()->set_known_checksum(ComputeChecksum(listed_lines_));
  log_.CallCatalog(std::move(request), std::bind_front(&SiteNameCache::HandlePage, this));
}

void SiteNameCache::HandlePage(const Result<wire::CatalogReply>& page) {
  is_fetching_ = false;
  const uint64_t call_number = call_count_;  // A callback may start the next call.
  if (!page || !page->has_more_site_names()) prefetch_byte_count_ = 0;
  // A reset has cleared the lines that this page continues.
  if (page && page->site_name_offset() > listed_lines_.size()) return FetchNextPage();
  if (page) {
    // A forced recovery has dropped some of them.
    if (page->site_name_offset() != listed_lines_.size()) {
      listed_lines_.clear();
      names_ = {};
    }
    listed_lines_ += page->site_names();
    IndexNames(page->site_names());
  }
  for (const std::shared_ptr<Lookup>& lookup : std::exchange(lookups_, {})) {
    if (!lookup->callback) continue;
    if (!page) {
      lookup->callback(page.error());
    } else if (page->has_more_site_names() || lookup->min_call_number > call_number) {
      lookups_.push_back(lookup);
    } else {
      lookup->callback(MakeReply(lookup->sites));
    }
  }
  FetchNextPage();
}

void SiteNameCache::IndexNames(std::string_view lines) {
  try {
    names_.AddLines(lines);
  } catch (const InputError&) {
    names_ = {};  // It had names that a forced recovery has dropped.
    names_.AddLines(listed_lines_);
  }
}

wire::CatalogReply SiteNameCache::MakeReply(const wire::SiteIds& sites) const {
  wire::CatalogReply reply;
  if (sites.known_checksum() != 0) {
    FillSiteNamePage(listed_lines_, sites, reply);
  } else if (sites.ids().empty()) {
    reply.set_site_names(listed_lines_);
  }
  AppendSiteNames(names_, sites, *reply.mutable_site_names());
  return reply;
}

}  // namespace spantree
