// Compares the ids that an import assigns to rows without a link_id with those of the stored links.
// It has connections of its own, so it can be used on the parser's thread.
#pragma once

#include "cli/client_command.h"
#include "cli/import_options.h"

namespace spantree {

class NumberedRows {
 public:
  NumberedRows(const ClientOptions& client_options, const ImportOptions& options,
               uint64_t skipped_row_count);

  // Makes the log refuse a row of `session` whose id another client puts from now on. It precedes
  // CheckIdsAreUnused, which covers the earlier puts.
  void GuardIds(SessionId session);
  // Without --replace, throws InputError if a row up to `last_row` would replace a stored link.
  void CheckIdsAreUnused(uint64_t last_row);
  // With --replace, an input that has become shorter leaves the last links of its predecessor.
  void WarnOfRemainingLink(uint64_t row_count);

 private:
  std::optional<LinkId> FindStoredLinkId(LinkId first_id, uint64_t id_count);

  ClientCommand command_;
  LinkId first_link_id_;
  bool replaces_links_;
  bool needs_check_ = !replaces_links_;
  uint64_t checked_row_count_;
};

}  // namespace spantree
