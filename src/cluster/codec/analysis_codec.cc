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
    request.set_what_if_updates(EncodeUpdates(what_if->updates));
  } else if (const auto* links = std::get_if<LinksQuery>(&query)) {
    request.set_link_ids(EncodeArray(links->link_ids));
    request.set_needs_tolerance(links->needs_tolerance);
  } else {
    *request.mutable_no_ops() = GetStructBytes(std::get<NoOpsQuery>(query));
  }
  return request;
}

AnalysisQuery DecodeAnalysisQuery(const wire::AnalysisRequest& request) {
  if (request.has_what_if_updates()) return WhatIfQuery{DecodeUpdates(request.what_if_updates())};
  if (request.has_path()) return DecodeStruct<PathQuery>(request.path());
  if (request.has_no_ops()) return DecodeStruct<NoOpsQuery>(request.no_ops());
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
  return result;
}

}  // namespace spantree
