// The wire form of splices and fragments. Every shard receives all of them, so their size bounds
// its traffic: a few bytes per splice piece, about 3 per cut, and 3 more per dearer link.
#pragma once

#include <string>
#include <string_view>

#include "graph/fragments.h"
#include "graph/splice.h"
#include "graph/update.h"

namespace spantree {

// Per piece: its rank in the new tour, the distance to the next piece, and the length of the gap
// after it in each tour.
std::string EncodeSplice(const Splice& splice);
Splice DecodeSplice(std::string_view encoded);

// Per step: the length of its predecessor, and whether it enters a new fragment or returns to the
// parent. A search needs only an upper bound on the key of a dearer link, so each decodes with one
// of at most 64 keys, none lighter than its own, and without sites.
std::string EncodeFragments(const Fragments& fragments);
Fragments DecodeFragments(std::string_view encoded);
// Reads only the start of `encoded_fragments`.
uint64_t DecodeCutCount(std::string_view encoded_fragments);

// The sites that need labels: site_a and site_b of each put, in order.
inline void AppendPutSites(const Update& update, std::vector<SiteId>& sites) {
  if (update.operation != Operation::kPut) return;
  sites.push_back(update.link.site_a);
  sites.push_back(update.link.site_b);
}

}  // namespace spantree
