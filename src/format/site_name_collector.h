// Collects the site names of one input.
//
// A valid name is suspect if it probably stands for something else: a missing value, an id, or
// another name that looks the same. Storing it would merge or split sites without an error. A
// suspect name is accepted only if the cluster has stored it, or if names are literal. Every
// name is converted to Unicode NFC, unless the cluster has stored it as written. Two literal names
// that this would merge are refused.
#pragma once

#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "graph/site_names.h"

namespace spantree {

class SiteNameCollector {
 public:
  // Returns whether the cluster has stored a name. nullopt skips the check that depends on it, so
  // the caller must repeat the pass with the answer, as with a SiteResolver.
  using StoredNameLookup = std::function<std::optional<bool>(std::string_view)>;
  // Returns all stored names. Only with it is a stored typographic variant of a new name found.
  using StoredNameListing = std::function<const SiteNameTable&()>;

  explicit SiteNameCollector(
      bool has_literal_names = false,
      StoredNameLookup lookup = [](std::string_view) { return false; },
      StoredNameListing list_stored_names = {})
      : has_literal_names_(has_literal_names),
        lookup_(std::move(lookup)),
        list_stored_names_(std::move(list_stored_names)) {}

  // Throws an InputError that names `field_name` for a name that is invalid or not accepted.
  SiteId AddName(std::string_view field_name, std::string_view name);
  bool IsStoredName(std::string_view name) const { return lookup_(name).value_or(false); }
  bool AcceptsSuspectName(std::string_view name) const {
    return has_literal_names_ || !IsNewName(name);
  }

  SiteNameTable& table() { return table_; }

 private:
  bool IsNewName(std::string_view name) const { return !lookup_(name).value_or(true); }
  SiteId AddSpelling(std::string_view field_name, std::string_view name,
                     std::string_view composed_name);
  // Returns the cause and the remedy, or an empty text.
  std::string FindConflict(std::string_view name, std::string_view folded_name) const;
  std::string FindStoredVariant(std::string_view name, std::string_view folded_name);

  bool has_literal_names_;
  StoredNameLookup lookup_;
  StoredNameListing list_stored_names_;
  SiteNameTable table_;
  // The literal names that NFC has changed, as written.
  boost::unordered_flat_map<SiteId, std::string> spellings_by_id_;
  // The names in `table_` that FoldLookAlikes changes, by a checksum of the result, which can be
  // eleven times as long.
  boost::unordered_flat_map<uint64_t, SiteId> ids_by_folded_name_;
  // The same for the stored names, once they are needed.
  std::optional<boost::unordered_flat_map<uint64_t, SiteId>> stored_ids_by_folded_name_;
};

}  // namespace spantree
