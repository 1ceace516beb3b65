#include "simulator/graph_generator.h"

#include <algorithm>

namespace spantree::sim {
namespace {

// Ids are sparse and unordered, and include both extremes.
uint64_t GetId(uint64_t index) { return index == 1 ? UINT64_MAX : MixBits(index); }

}  // namespace

GraphShape DrawGraphShape(Random& random) {
  GraphShape shape;
  shape.site_count = random.DrawBetween(2, random.DrawElement({6, 20, 60}));
  shape.link_count = shape.site_count * random.DrawBetween(1, 5);
  shape.cost_count = random.DrawElement({1, 3, 20, 1'000'000});
  shape.max_request_size = random.DrawElement({1, 4, 12, 40});
  shape.delete_probability = random.DrawElement({0.05, 0.2, 0.5});
  return shape;
}

std::vector<Update> GraphGenerator::DrawUpdates() {
  std::vector<Update> updates(random_.DrawBetween(1, shape_.max_request_size));
  std::ranges::generate(updates, [this] { return DrawUpdate(); });
  return updates;
}

std::vector<Update> GraphGenerator::DrawImport() {
  std::vector<Update> updates;
  updates.reserve(shape_.link_count);
  for (uint64_t index = 0; index < shape_.link_count; ++index) {
    updates.push_back(Update::MakePut(DrawLink(index)));
  }
  return updates;
}

std::vector<Update> GraphGenerator::DrawPuts(double replacement_probability) {
  // The model copies the graph for each request.
  constexpr uint64_t kMaxNewLinkCount = 1000;
  std::vector<Update> updates(
      random_.DrawBetween(1, std::min<uint64_t>(shape_.max_request_size, 6)));
  for (Update& update : updates) {
    const bool is_new =
        new_link_count_ < kMaxNewLinkCount && !random_.DrawBool(replacement_probability);
    const uint64_t link_count = shape_.link_count + new_link_count_;
    update.link = DrawLink(is_new ? link_count : random_.DrawBelow(link_count));
    if (!is_new) continue;
    // New sites keep the number of links per site small.
    const uint64_t site_count = shape_.site_count + ++new_link_count_ / 3;
    update.link.site_a = SiteId(GetId(random_.DrawBetween(site_count / 2, site_count)));
    update.link.site_b = SiteId(GetId(random_.DrawBelow(site_count)));
  }
  return updates;
}

std::vector<Query> GraphGenerator::DrawQueries() {
  std::vector<Query> queries = {TotalQuery{}};
  for (uint64_t count = random_.DrawBelow(4); count > 0; --count) {
    queries.emplace_back(InTreeQuery{DrawLinkId()});
    queries.emplace_back(PathMaxQuery{DrawSite(), DrawSite()});
  }
  return queries;
}

LinkSelection GraphGenerator::DrawLinkSelection() {
  if (random_.DrawBool()) return {};
  std::vector<SiteId> sites(random_.DrawBelow(6));
  for (SiteId& site : sites) site = DrawSite();
  return {std::move(sites)};
}

AnalysisQuery GraphGenerator::DrawAnalysisQuery(Version max_version) {
  if (random_.DrawBool(0.2)) return PathQuery{DrawSite(), DrawSite()};
  if (max_version > Version(0) && random_.DrawBool(0.3)) {
    const auto draw_version = [this](Version limit) {
      const auto max_distance = random_.DrawElement<uint64_t>({1, 30, 1000});
      return Version(limit.value - random_.DrawBelow(std::min(limit.value, max_distance)));
    };
    const Version last_version = draw_version(max_version);
    return NoOpsQuery{{draw_version(last_version), last_version}};
  }
  if (random_.DrawBool(0.3)) {
    const std::vector<Update> updates = DrawUpdates();
    return WhatIfQuery{static_cast<uint32_t>(updates.size()), EncodeUpdates(updates)};
  }
  LinksQuery query{std::vector<LinkId>(random_.DrawElement({0, 1, 1, 1, 3, 12})),
                   random_.DrawBool(0.7)};
  std::ranges::generate(query.link_ids, [this] { return DrawLinkId(); });
  return query;
}

Update GraphGenerator::DrawUpdate() {
  if (random_.DrawBool(shape_.delete_probability)) return Update::MakeDelete(DrawLinkId());
  const Link link = DrawLink(random_.DrawBelow(shape_.link_count));
  return random_.DrawBool() ? Update::MakePut(link) : Update::MakeReprice(link.id, link.cost);
}

// A link usually keeps its sites, so that a put can also be a pure change of cost.
Link GraphGenerator::DrawLink(uint64_t index) {
  Link link{LinkId(GetId(index)), SiteId(GetId(index % shape_.site_count)),
            SiteId(GetId(MixBits(index + 1) % shape_.site_count)), DrawCost()};
  if (random_.DrawBool(0.3)) link.site_b = DrawSite();
  if (random_.DrawBool(0.1)) std::swap(link.site_a, link.site_b);
  return link;
}

LinkId GraphGenerator::DrawLinkId() { return LinkId(GetId(random_.DrawBelow(shape_.link_count))); }

SiteId GraphGenerator::DrawSite() { return SiteId(GetId(random_.DrawBelow(shape_.site_count))); }

Cost GraphGenerator::DrawCost() {
  const auto index = static_cast<int64_t>(random_.DrawBelow(shape_.cost_count));
  return Cost::FromDecimal(index - static_cast<int64_t>(shape_.cost_count / 3), -2);
}

}  // namespace spantree::sim
