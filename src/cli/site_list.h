// The sites of `spantree links` and `spantree connecting-subtree`.
#pragma once

#include "cli/site_name_client.h"

namespace spantree {

struct SiteListFlags {
  std::vector<std::string> sites;
  std::string path;  // A file with one site per line, and an optional title.
  std::string encoding;
};

// Adds the arguments and --file. `encoding_option` of the sites file then also applies to --file.
void AddSiteListOptions(CLI::App& command, SiteListFlags& flags, CLI::Option& encoding_option);
// Throws InputError for an unknown name, and for more than kMaxSitesPerQuery sites.
std::vector<SiteId> ResolveSiteList(const SiteListFlags& flags, SiteNameClient& names);

}  // namespace spantree
