#include "format/site_name_collector.h"

#include "format/csv_numbers.h"
#include "format/fields.h"
#include "format/look_alike_index.h"
#include "format/site_fields.h"
#include "format/unicode_text.h"
#include "graph/check.h"

namespace spantree {
namespace {

// Spreadsheets mark a number as text with '12 or ="12".
bool ResemblesFormattedId(std::string_view text) {
  if (text.starts_with('\'') || text.starts_with('"') || text.starts_with("=\"")) {
    text.remove_prefix(std::min(text.find_first_not_of("='\""), text.size()));
    return HasOnlyDigits(text.substr(0, text.find_last_not_of("'\"") + 1));
  }
  if (HasOnlyDigits(text)) return TryParseSiteId(text).has_value();
  return MayBeFormattedInteger(text);
}

// Returns the cause and the remedy, or an empty text.
std::string FindSuspectSpelling(std::string_view name, std::string_view folded_name) {
  if (const std::optional<std::string> character = FindInvisibleCharacter(name)) {
    return fmt::format(
        "has {}, which is invisible, unusual white space or a replacement character; remove or "
        "replace it",
        *character);
  }
  if (name.find("  ") != name.npos) return "has consecutive spaces; replace them by one";
  if (IsMissingValueMarker(folded_name)) {
    return "is a missing-value marker; fill in the site or remove the row";
  }
  if (ResemblesFormattedId(folded_name)) {
    return "is a formatted number, which may have lost digits and is not the site with that id; "
           "write the id in plain digits";
  }
  return {};
}

std::string DescribeConflict(std::string_view name, std::string_view other_name) {
  return fmt::format("looks like the site {}, but has {} where that has {}; use one spelling",
                     QuoteValue(other_name), DescribeFirstDifference(name, other_name),
                     DescribeFirstDifference(other_name, name));
}

}  // namespace

SiteId SiteNameCollector::AddName(std::string_view field_name, std::string_view name) {
  const SiteId id = HashSiteName(name);
  if (!name.empty() && table_.FindName(id) == name) {
    return spellings_by_id_.contains(id) ? AddOtherSpelling(field_name, name, name) : id;
  }
  CheckSiteName(field_name, name);
  if (const std::string composed_name = ConvertToNfc(name); composed_name != name) {
    // If `name` proves to be stored, FindConflict needs this answer in the next pass.
    lookup_(composed_name);
    if ((has_literal_names_ || exact_ids_.contains(id)) && IsNewName(name))
      return AddSpelling(field_name, name, composed_name);
    // NFC can lengthen a name. That is an error only once `name` is known not to be stored.
    const bool is_too_long = composed_name.size() > kMaxSiteNameBytes;
    if (is_too_long ? IsNewName(name) : !IsStoredName(name))
      return AddName(field_name, composed_name);
  }
  if (has_literal_names_) return table_.AddName(name);

  const std::string folded_name = FoldLookAlikes(name);
  std::string defect = FindSuspectSpelling(name, folded_name);
  if (defect.empty() || !IsNewName(name)) defect = FindConflict(name, folded_name);
  if (defect.empty() && find_stored_variant_) defect = FindStoredVariant(name, folded_name);
  if (!defect.empty()) {
    throw InputError(fmt::format(
        "{} {} {}, or pass --literal-names (HTTP: literal_names=true) to store this name",
        field_name, QuoteValue(name), defect));
  }
  if (folded_name != name) ids_by_folded_name_.emplace(ComputeLookAlikeKey(folded_name), id);
  return table_.AddName(name);
}

void SiteNameCollector::AddHashedName(std::string_view field_name, std::string_view name) {
  if (AddName(field_name, name) == HashSiteName(name) || !IsNewName(name)) return;
  throw InputError(fmt::format("{} {} is not in Unicode NFC; convert it before computing its id",
                               field_name, QuoteValue(name)));
}

// `table_` has `composed_name`, for a spelling other than `name`.
SiteId SiteNameCollector::AddOtherSpelling(std::string_view field_name, std::string_view name,
                                           std::string_view composed_name) {
  const auto position = spellings_by_id_.find(HashSiteName(composed_name));
  const std::string_view other_name =
      position == spellings_by_id_.end() ? composed_name : position->second;
  const auto is_exact = [&](std::string_view spelling) {
    return spelling == composed_name || exact_ids_.contains(HashSiteName(spelling));
  };
  if (!has_literal_names_ || !is_exact(name) || !is_exact(other_name)) {
    throw InputError(fmt::format(
        "{} {} {} for one site, or {}, since both are equal in Unicode NFC", field_name,
        QuoteValue(name), DescribeConflict(name, other_name),
        has_literal_names_ ? "another name for a second site"
                           : "pass --literal-names (HTTP: literal_names=true) for two sites"));
  }
  if (position != spellings_by_id_.end()) {
    revised_name_ = other_name;
    table_.AddName(revised_name_);
    spellings_by_id_.erase(position);
  }
  return table_.AddName(name);
}

// Literal or exact names that differ may be different sites, so NFC must not merge them.
SiteId SiteNameCollector::AddSpelling(std::string_view field_name, std::string_view name,
                                      std::string_view composed_name) {
  const SiteId id = HashSiteName(composed_name);
  if (table_.FindName(id) != composed_name) {
    spellings_by_id_.emplace(AddName(field_name, composed_name), name);
  }
  const auto position = spellings_by_id_.find(id);
  const bool is_first_spelling = position != spellings_by_id_.end() && position->second == name;
  return is_first_spelling ? id : AddOtherSpelling(field_name, name, composed_name);
}

// No lookup depends on the result of another, so one pass requests all that the next one needs.
std::string SiteNameCollector::FindConflict(std::string_view name,
                                            std::string_view folded_name) const {
  if (folded_name == name && ids_by_folded_name_.empty()) return {};
  const auto position = ids_by_folded_name_.find(ComputeLookAlikeKey(folded_name));
  const std::string_view other_name =
      position == ids_by_folded_name_.end() ? folded_name : table_.FindName(position->second);
  if (other_name == name || other_name.empty()) return {};
  const bool is_new = IsNewName(name);
  const bool has_conflict = table_.FindName(HashSiteName(other_name)) == other_name
                                ? IsNewName(other_name) || is_new
                                : IsStoredName(other_name) && is_new;
  return has_conflict ? DescribeConflict(name, other_name) : "";
}

std::string SiteNameCollector::FindStoredVariant(std::string_view name,
                                                 std::string_view folded_name) const {
  const std::string variant = find_stored_variant_(name, ComputeLookAlikeKey(folded_name));
  // A concurrent request may have stored `name` itself since it was looked up.
  return variant.empty() || variant == name ? "" : DescribeConflict(name, variant);
}

}  // namespace spantree
