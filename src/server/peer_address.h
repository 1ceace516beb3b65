// Parses the names and addresses of a node's command line. An InputError names the flag.
#pragma once

#include "cluster/topology/node_table.h"

namespace spantree {

void CheckName(std::string_view flag, const std::string& name);
// Splits `text` at its first '='. The error shows `syntax` as the expected form.
std::pair<std::string_view, std::string_view> SplitPair(std::string_view flag,
                                                        std::string_view text,
                                                        std::string_view syntax);
// `text` is "host" or "host:port", with an IPv6 address in brackets.
wire::PeerAddress ParseAddress(std::string_view flag, std::string_view text, uint16_t default_port);
// Adds the comma-separated addresses to `plan`, sorted.
void ParseSeeds(std::string_view seed_list, uint16_t default_port, wire::FoundingPlan& plan);
// The host name for a wildcard `listen_address`, otherwise that address.
std::string GetDefaultHost(const std::string& listen_address);

}  // namespace spantree
