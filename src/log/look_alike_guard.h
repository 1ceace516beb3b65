// Refuses a new site name that looks like one which was appended after the sender had compared its
// names with the stored ones. Senders compute the keys, so the log needs no Unicode tables, and the
// guard is volatile state of one leader.
#pragma once

#include <optional>

#include "graph/site_names.h"
#include "io/result.h"
#include "wire/catalog.pb.h"

namespace spantree {

class LookAlikeGuard {
 public:
  // `keys` belong to the names in `lines`, and `table` is at the end of the log. Unless this
  // returns an error, the caller must append the new ones among these names.
  std::optional<Error> AdmitNames(const SiteNameTable& table, std::string_view lines,
                                  const wire::LookAlikeKeys& keys);

 private:
  // It has the keys of the names between these offsets in SiteNameTable::lines(), and so at most
  // kMaxSiteNameCount entries.
  boost::unordered_flat_map<uint64_t, SiteId, ClientIdHash> ids_by_key_;
  size_t start_offset_ = 0;
  size_t end_offset_ = 0;
};

}  // namespace spantree
