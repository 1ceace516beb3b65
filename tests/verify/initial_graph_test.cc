#include "verify/initial_graph.h"

#include <gtest/gtest.h>

#include <atomic>
#include <random>

#include "verify/oracle.h"

namespace spantree::verify {
namespace {

// Has ties, self-loops and parallel links.
class RandomGraph : public InitialGraph {
 public:
  RandomGraph(uint32_t site_count, uint64_t row_count, uint64_t seed)
      : site_count_(site_count), row_count_(row_count), seed_(MixBits(seed)) {}

  uint64_t GetRowCount() const override { return row_count_; }
  uint32_t GetSiteCount() const override { return site_count_; }
  SiteId GetSiteId(uint32_t site_index) const override { return SiteId(MixBits(site_index)); }
  Row GetRow(uint64_t row_index) const override {
    const auto draw_below = [&](uint64_t field, uint32_t limit) -> uint32_t {
      return MixBits(seed_ + 3 * row_index + field) % limit;
    };
    return {{Cost::FromDecimal(draw_below(0, 50)), LinkId(MixBits(row_index))},
            draw_below(1, site_count_),
            draw_below(2, site_count_),
            Version(row_index + 1)};
  }
  Link GetLink(uint64_t row_index) const {
    const Row row = GetRow(row_index);
    return {row.key.id, GetSiteId(row.site_a), GetSiteId(row.site_b), row.key.cost};
  }

 private:
  uint32_t site_count_;
  uint64_t row_count_;
  uint64_t seed_;
};

// Some updates name a new link or a new site.
Update DrawUpdate(const RandomGraph& graph, std::mt19937_64& random) {
  Link link = graph.GetLink(random() % (graph.GetRowCount() * 5 / 4));
  link.cost = Cost::FromDecimal(static_cast<int64_t>(random() % 50));
  link.site_b = graph.GetSiteId(random() % (graph.GetSiteCount() + 5));
  const uint64_t choice = random() % 3;
  if (choice == 0) return Update::MakeDelete(link.id);
  return choice == 1 ? Update::MakeReprice(link.id, link.cost) : Update::MakePut(link);
}

TEST(InitialGraphTest, GivesTheSameTreesAsStoredRows) {
  for (uint64_t seed = 0; seed < 24; ++seed) {
    std::mt19937_64 random(seed);
    // From disconnected to dense, and once with several tasks.
    const uint64_t row_count = seed == 0 ? 140'000 : 100 + random() % 2'000;
    const auto graph = std::make_shared<RandomGraph>(row_count / (1 + seed % 10), row_count, seed);
    std::vector<Update> rows(row_count);
    for (uint64_t row = 0; row < row_count; ++row) rows[row] = Update::MakePut(graph->GetLink(row));
    std::vector<Update> updates(row_count / 5);
    for (Update& update : updates) update = DrawUpdate(*graph, random);

    History stored_history;
    stored_history.AddUpdates(Version(1), rows);
    stored_history.AddUpdates(Version(row_count + 1), updates);
    History history;
    history.SetInitialGraph(graph);
    history.AddUpdates(Version(row_count + 1), updates);
    const Version last_version = history.CheckVersions();
    ASSERT_EQ(last_version, stored_history.CheckVersions());

    // A local read can have a version within the import.
    const Version first_version(seed % 3 == 1 ? random() % row_count : row_count);
    const std::vector<Version> versions = {first_version, Version(row_count + updates.size() / 2),
                                           last_version};
    const Oracle stored_oracle(std::move(stored_history), versions, /*thread_count=*/1);
    const Oracle oracle(std::move(history), versions, /*thread_count=*/3);
    for (size_t index = 0; index < versions.size(); ++index) {
      SCOPED_TRACE(fmt::format("seed={} version={}", seed, versions[index]));
      const OracleTree expected = stored_oracle.ComputeTree(index);
      const OracleTree tree = oracle.ComputeTree(index);
      ASSERT_EQ(tree.AnswerQueries({{TotalQuery{}}}), expected.AnswerQueries({{TotalQuery{}}}));
      for (size_t rank = 0; rank < expected.link_count(); ++rank) {
        ASSERT_EQ(tree.GetLink(rank), expected.GetLink(rank));
      }
    }
  }
}

TEST(InitialGraphTest, SelectsAboutOneRowPerSiteAndUpdatedLink) {
  const RandomGraph graph(/*site_count=*/10'000, /*row_count=*/100'000, /*seed=*/1);
  LinkIdFilter updated_links(10'000);
  for (uint64_t row = 0; row < 10'000; ++row) updated_links.InsertId(graph.GetRow(row).key.id);
  std::atomic<size_t> selected_count = 0;
  SelectRows(graph, updated_links, Version(100'000), /*thread_count=*/2,
             [&](std::span<const InitialGraph::Row> rows) { selected_count += rows.size(); });
  EXPECT_GE(selected_count, 19'999);
  EXPECT_LT(selected_count, 21'000);
}

}  // namespace
}  // namespace spantree::verify
