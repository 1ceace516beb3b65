#include "cluster/codec/analysis_codec.h"

#include "cluster/codec/what_if_codec.h"
#include "io/struct_codec.h"

namespace spantree {
namespace {

std::string EncodeLink(const std::optional<Link>& link) {
  return std::string(link ? GetStructBytes(*link) : "");
}

std::optional<Link> DecodeLink(std::string_view bytes) {
  return bytes.empty() ? std::nullopt : std::optional(DecodeStruct<Link>(bytes));
}

}  // namespace

wire::AnalysisRequest EncodeAnalysisQuery(const AnalysisQuery& query) {
  wire::AnalysisRequest request;
  if (const auto* path = std::get_if<PathQuery>(&query)) {
    *request.mutable_path() = GetStructBytes(*path);
  } else if (const auto* what_if = std::get_if<WhatIfQuery>(&query)) {
    request.set_what_if_updates(what_if->encoded_updates);
    request.set_what_if_update_count(what_if->update_count);
    request.set_what_if_gateway_bytes(what_if->gateway_bytes);
  } else if (const auto* links = std::get_if<LinksQuery>(&query)) {
    request.set_link_ids(EncodeArray(links->link_ids));
    request.set_needs_tolerance(links->needs_tolerance);
  } else if (const auto* subtrees = std::get_if<SubtreesQuery>(&query)) {
    request.mutable_subtrees()->set_root_site(subtrees->root_site.value);
    request.mutable_subtrees()->set_link_ids(EncodeArray(subtrees->link_ids));
  } else if (const auto* heaviest = std::get_if<HeaviestLinksQuery>(&query)) {
    request.set_heaviest_link_limit(heaviest->limit);
  } else if (const auto* connecting = std::get_if<ConnectingSubtreeQuery>(&query)) {
    request.mutable_connecting_subtree()->set_sites(EncodeArray(connecting->sites));
    request.mutable_connecting_subtree()->set_max_link_count(connecting->max_link_count);
  } else {
    *request.mutable_no_ops() = GetStructBytes(std::get<NoOpsQuery>(query));
  }
  return request;
}

AnalysisQuery DecodeAnalysisQuery(const wire::AnalysisRequest& request) {
  if (request.has_what_if_updates())
    return WhatIfQuery{request.what_if_update_count(), request.what_if_updates(),
                       request.what_if_gateway_bytes()};
  if (request.has_path()) return DecodeStruct<PathQuery>(request.path());
  if (request.has_no_ops()) return DecodeStruct<NoOpsQuery>(request.no_ops());
  if (request.has_subtrees()) {
    return SubtreesQuery{SiteId(request.subtrees().root_site()),
                         DecodeArray<LinkId>(request.subtrees().link_ids())};
  }
  if (request.has_heaviest_link_limit()) return HeaviestLinksQuery{request.heaviest_link_limit()};
  if (request.has_connecting_subtree()) {
    return ConnectingSubtreeQuery{DecodeArray<SiteId>(request.connecting_subtree().sites()),
                                  request.connecting_subtree().max_link_count()};
  }
  return LinksQuery{DecodeArray<LinkId>(request.link_ids()), request.needs_tolerance()};
}

wire::AnalysisReply EncodeAnalysisResult(const AnalysisResult& result) {
  wire::AnalysisReply reply;
  reply.set_version(result.version.value);
  reply.set_connected(result.path.connected);
  reply.set_path_links(EncodeArray(result.path.links));
  for (const LinkDetails& details : result.links) {
    wire::AnalysisReply::LinkDetails& encoded = *reply.add_links();
    encoded.set_link(EncodeLink(details.link));
    encoded.set_in_tree(details.in_tree);
    encoded.set_swap_link(EncodeLink(details.swap_link));
  }
  reply.set_no_op_versions(EncodeArray(result.no_op_versions));
  reply.set_what_if(EncodeWhatIfResult(result.what_if));
  reply.set_subtrees(EncodeArray(result.subtrees));
  reply.set_heaviest_links(EncodeArray(result.heaviest_links));
  reply.set_connecting_links(EncodeArray(result.connecting_subtree.links));
  reply.set_connecting_component_count(result.connecting_subtree.component_count);
  if (result.absent_site) reply.set_absent_site(result.absent_site->value);
  return reply;
}

AnalysisResult DecodeAnalysisResult(const wire::AnalysisReply& reply) {
  AnalysisResult result{.version = Version(reply.version()),
                        .path = {reply.connected(), DecodeArray<Link>(reply.path_links())},
                        .no_op_versions = DecodeArray<Version>(reply.no_op_versions())};
  for (const wire::AnalysisReply::LinkDetails& encoded : reply.links()) {
    result.links.push_back(
        {DecodeLink(encoded.link()), encoded.in_tree(), DecodeLink(encoded.swap_link())});
  }
  result.what_if = DecodeWhatIfResult(reply.what_if());
  result.subtrees = DecodeArray<Subtree>(reply.subtrees());
  result.heaviest_links = DecodeArray<Link>(reply.heaviest_links());
  result.connecting_subtree = {reply.connecting_component_count(),
                               DecodeArray<Link>(reply.connecting_links())};
  if (reply.has_absent_site()) result.absent_site = SiteId(reply.absent_site());
  return result;
}

}  // namespace spantree
