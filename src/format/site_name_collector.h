// Collects the site names of one input.
//
// A valid name is suspect if it probably stands for something else: a missing value, an id, or
// another name that looks the same. Storing it would merge or split sites without an error. A
// suspect name is accepted only if the cluster has stored it, or if names are literal. Every
// name is converted to Unicode NFC, unless the cluster has stored it as written. Two names that
// this would merge are refused if they are literal or one is exact. If they are literal and exact,
// they are two sites instead.
#pragma once

#include <boost/unordered/unordered_flat_set.hpp>
#include <functional>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "graph/site_names.h"

namespace spantree {

class SiteNameCollector {
 public:
  // Returns whether the cluster has stored a name. nullopt skips the check that depends on it, so
  // the caller must repeat the pass with the answer, as with a SiteResolver.
  using StoredNameLookup = std::function<std::optional<bool>(std::string_view)>;
  // Unless `name` is stored, returns the result of LookAlikeIndex::FindVariant for the stored
  // names.
  using StoredVariantLookup = std::function<std::string(std::string_view name, uint64_t key)>;

  explicit SiteNameCollector(
      bool has_literal_names = false,
      StoredNameLookup lookup = [](std::string_view) { return false; },
      StoredVariantLookup find_stored_variant = {})
      : has_literal_names_(has_literal_names),
        lookup_(std::move(lookup)),
        find_stored_variant_(std::move(find_stored_variant)) {}

  // Throws an InputError that names `field_name` for a name that is invalid or not accepted.
  SiteId AddName(std::string_view field_name, std::string_view name);
  // The same for a name whose id is already in use, so that NFC must not change it.
  void AddHashedName(std::string_view field_name, std::string_view name);
  // Declares that another spelling of `name` in this input is another site, as in an export.
  void MarkExactName(std::string_view name) { exact_ids_.insert(HashSiteName(name)); }
  // Returns a name whose id has changed since the last call, because another spelling followed it,
  // or an empty text. The caller must then read the input again with this collector.
  std::string TakeRevisedName() { return std::exchange(revised_name_, {}); }
  bool IsStoredName(std::string_view name) const { return lookup_(name).value_or(false); }
  bool AcceptsSuspectName(std::string_view name) const {
    return has_literal_names_ || !IsNewName(name);
  }

  SiteNameTable& table() { return table_; }

 private:
  bool IsNewName(std::string_view name) const { return !lookup_(name).value_or(true); }
  SiteId AddOtherSpelling(std::string_view field_name, std::string_view name,
                          std::string_view composed_name);
  SiteId AddSpelling(std::string_view field_name, std::string_view name,
                     std::string_view composed_name);
  // Returns the cause and the remedy, or an empty text.
  std::string FindConflict(std::string_view name, std::string_view folded_name) const;
  std::string FindStoredVariant(std::string_view name, std::string_view folded_name) const;

  bool has_literal_names_;
  StoredNameLookup lookup_;
  StoredVariantLookup find_stored_variant_;
  SiteNameTable table_;
  boost::unordered_flat_set<SiteId> exact_ids_;
  // The literal or exact names that NFC has changed, as written.
  boost::unordered_flat_map<SiteId, std::string> spellings_by_id_;
  std::string revised_name_;
  // The names in `table_` that FoldLookAlikes changes, by ComputeLookAlikeKey.
  boost::unordered_flat_map<uint64_t, SiteId, ClientIdHash> ids_by_folded_name_;
};

}  // namespace spantree
