#include "cluster/query/link_selection_query.h"

#include "io/struct_codec.h"

namespace spantree {
namespace {

std::string SelectLinks(SlotSnapshot& snapshot, std::string_view shared_input,
                        std::string_view /*input*/, Runtime& /*runtime*/) {
  const auto selection = ParseMessage<wire::LinkSelection>(shared_input);
  if (selection.has_sites())
    snapshot.link_set().SelectSites(DecodeArray<SiteId>(selection.sites()));
  return "";
}

std::string CountLinks(SlotSnapshot& snapshot, std::string_view /*shared_input*/,
                       std::string_view /*input*/, Runtime& /*runtime*/) {
  const SlotLinkCount count{snapshot.slot().value, snapshot.link_set().CountLinks()};
  return std::string(GetStructBytes(count));
}

std::string ReadLinkPage(SlotSnapshot& snapshot, std::string_view /*shared_input*/,
                         std::string_view input, Runtime& /*runtime*/) {
  const auto [last_key, max_link_count] = DecodeStruct<LinkPageRequest>(input);
  return EncodeArray(snapshot.link_set().ReadLinks(last_key, max_link_count));
}

}  // namespace

// A new export starts without waiting for the pages of others.
const SlotFunction kSelectLinksFunction{
    .run = SelectLinks, .uses_all_replicas = true, .lane = Lane::kQuery};
const SlotFunction kCountLinksFunction{.run = CountLinks, .lane = Lane::kExport};
const SlotFunction kReadLinkPageFunction{.run = ReadLinkPage, .lane = Lane::kExport};

}  // namespace spantree
