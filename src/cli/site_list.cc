#include "cli/site_list.h"

#include <CLI/CLI.hpp>
#include <boost/algorithm/string/predicate.hpp>

#include "format/csv_tokenizer.h"
#include "format/csv_writer.h"
#include "format/input_file.h"
#include "format/json_analysis.h"

namespace spantree {
namespace {

constexpr std::string_view kFileFormat = "the file must have one site id or name per line";

struct SiteText {
  std::string text;
  uint64_t line_number = 0;  // 0 for an argument.
  bool may_be_title = false;
};

bool IsColumnTitle(std::string_view text) {
  constexpr std::array kTitles = {"site", "sites", "site_id",   "site id",
                                  "id",   "name",  "site_name", "site name"};
  return std::ranges::any_of(kTitles,
                             [&](const char* title) { return boost::iequals(text, title); });
}

// Stops once `sites` is certain to exceed the limit.
void ReadSiteFile(const SiteListFlags& flags, std::vector<SiteText>& sites) try {
  InputFile file(flags.path);
  CsvTokenizer tokenizer(file.stream(), flags.encoding, file.is_pipe());
  tokenizer.set_delimiter('\t');  // A name may have a comma, but no tab.
  while (sites.size() <= kMaxSitesPerQuery + 1 && tokenizer.ReadRecord()) {
    const std::span<const std::string_view> fields = tokenizer.fields();
    if (!std::ranges::all_of(fields.subspan(1), &std::string_view::empty)) {
      throw InputError(fmt::format("line {} has {} columns; {}", tokenizer.line_number(),
                                   fields.size(), kFileFormat));
    }
    if (fields[0].empty()) continue;
    CheckUtf8(fmt::format("line {}: site", tokenizer.line_number()), fields[0]);
    sites.push_back({std::string(RemoveFormulaGuard(fields[0])), tokenizer.line_number(),
                     sites.size() == flags.sites.size() && IsColumnTitle(fields[0])});
  }
} catch (const InputError& error) {
  throw InputError(fmt::format("{}: {}", flags.path, error.what()));
}

}  // namespace

void AddSiteListOptions(CLI::App& command, SiteListFlags& flags, CLI::Option& encoding_option) {
  command.add_option("site", flags.sites)->type_name("ID|NAME");
  command
      .add_option("--file", flags.path, "A file with one site per line, or - for standard input")
      ->type_name("FILE|-");
  encoding_option.description("The encoding of --file and --sites")
      ->remove_needs(command.get_option("--sites"));
}

std::vector<SiteId> ResolveSiteList(const SiteListFlags& flags, SiteNameClient& names) {
  if (flags.sites.empty() && flags.path.empty()) {
    throw InputError("pass sites or --file FILE; `spantree export --graph` prints all links");
  }
  std::vector<SiteText> sites;
  sites.reserve(flags.sites.size());
  for (const std::string& site : flags.sites) sites.push_back({site});
  if (!flags.path.empty()) ReadSiteFile(flags, sites);
  if (std::cmp_greater(std::ranges::count(sites, false, &SiteText::may_be_title),
                       kMaxSitesPerQuery)) {
    throw InputError(DescribeSiteLimit());
  }

  SiteResolver resolver;
  for (const SiteText& site : sites) resolver.ResolveSite("site", site.text);
  resolver.stored_names = names.FetchNames(resolver.name_ids);
  std::vector<SiteId> ids;
  for (const SiteText& site : sites) {
    if (site.may_be_title && resolver.LookUpName(site.text) == false) continue;
    try {
      if (site.may_be_title) {
        throw InputError(fmt::format(
            "\"{}\" may be a title or the site of that name; remove the line, or move it down",
            site.text));
      }
      ids.push_back(resolver.ResolveSite("site", site.text));
    } catch (const InputError& error) {
      if (site.line_number == 0) throw;
      throw InputError(fmt::format("{}: line {}: {}; {}", flags.path, site.line_number,
                                   error.what(), kFileFormat));
    }
  }
  return ids;
}

}  // namespace spantree
