#include "server/peer_address.h"

#include <sys/utsname.h>

#include <map>
#include <ranges>

#include "format/fields.h"
#include "graph/check.h"

namespace spantree {

void CheckName(std::string_view flag, const std::string& name) {
  constexpr size_t kMaxNameLength = 253;
  const auto is_valid = [](unsigned char byte) {
    return std::isalnum(byte) != 0 || std::string_view("-_.:").find(byte) != std::string_view::npos;
  };
  if (name.size() <= kMaxNameLength && std::ranges::all_of(name, is_valid)) return;
  throw InputError(fmt::format("{} {} is invalid; expected at most {} letters, digits and -_.:",
                               flag, QuoteValue(name), kMaxNameLength));
}

std::pair<std::string_view, std::string_view> SplitPair(std::string_view flag,
                                                        std::string_view text,
                                                        std::string_view syntax) {
  const size_t index = text.find('=');
  if (index == text.npos) {
    throw InputError(fmt::format("{} {} is not {}", flag, QuoteValue(text), syntax));
  }
  return {text.substr(0, index), text.substr(index + 1)};
}

wire::PeerAddress ParseAddress(std::string_view flag, std::string_view text,
                               uint16_t default_port) {
  const size_t colon = text.ends_with(']') ? text.npos : text.rfind(':');
  std::string_view host = text.substr(0, colon);
  const bool has_brackets = host.starts_with('[') && host.ends_with(']');
  if (has_brackets) host = host.substr(1, host.size() - 2);
  const uint64_t port = colon == text.npos
                            ? default_port
                            : ParseUnsigned(fmt::format("{} port", flag), text.substr(colon + 1));
  if (host.empty() || port == 0 || port > UINT16_MAX ||
      (!has_brackets && host.find(':') != host.npos)) {
    throw InputError(fmt::format("{} {} is not HOST or HOST:PORT", flag, QuoteValue(text)));
  }
  wire::PeerAddress address;
  address.set_host(std::string(host));
  address.set_port(port);
  CheckName(flag, address.host());
  return address;
}

void ParseSeeds(std::string_view seed_list, uint16_t default_port, wire::FoundingPlan& plan) {
  std::map<AddressKey, wire::PeerAddress> seeds;
  for (const auto part : std::views::split(seed_list, ',')) {
    const wire::PeerAddress seed =
        ParseAddress("--seeds", {part.begin(), part.end()}, default_port);
    if (!seeds.emplace(GetAddressKey(seed), seed).second) {
      throw InputError(fmt::format("--seeds lists {} twice", FormatAddress(seed)));
    }
  }
  if (seeds.empty() || seeds.size() > kMaxSeedCount) {
    throw InputError(
        fmt::format("--seeds has {} addresses; expected 1 to {}", seeds.size(), kMaxSeedCount));
  }
  for (const auto& [key, seed] : seeds) *plan.add_seeds() = seed;
}

std::string GetDefaultHost(const std::string& listen_address) {
  if (listen_address != "0.0.0.0" && listen_address != "::") return listen_address;
  utsname names = {};
  uname(&names);
  return names.nodename;
}

}  // namespace spantree
