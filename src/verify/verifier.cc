#include "verify/verifier.h"

#include <algorithm>
#include <boost/algorithm/string/trim.hpp>

#include "format/json_requests.h"
#include "format/json_responses.h"
#include "verify/oracle.h"

namespace spantree::verify {
namespace {

// For the trees that are computed concurrently. It allows three at 115M sites.
constexpr size_t kMaxTreeBytes = size_t{8} << 30;

std::string DescribeLink(const Link& link) {
  return fmt::format("link {} (site_a={}, site_b={}, cost={})", link.id, link.site_a, link.site_b,
                     link.cost.ToString());
}

std::string DescribeResult(Version version, const QueryResult& result) {
  return boost::trim_copy(FormatSingleResult({version, {result}}));
}

void CheckLastVersion(Version last_version, const Observations& observations) {
  if (observations.export_version < last_version) {
    throw VerificationFailure(fmt::format(
        "the cluster is at version {}, but version {} was acknowledged: updates are lost",
        observations.export_version, last_version));
  }
  if (!observations.answers.contains(observations.export_version)) {
    throw VerificationFailure(
        fmt::format("no answer is at the exported version {}; stop all writers before verifying",
                    observations.export_version));
  }
  const Version highest_version = observations.answers.rbegin()->first;
  if (highest_version > last_version) {
    throw VerificationFailure(fmt::format(
        "the cluster answered at version {}, but the records end at version {}: a request was "
        "applied twice, or a writer's records are missing",
        highest_version, last_version));
  }
}

// Divides the earlier versions into consecutive groups and takes from each the one with the most
// answers. The last version is always selected.
std::vector<Version> SelectVersions(const std::map<Version, Answers>& answers, size_t max_count) {
  std::vector<std::pair<size_t, Version>> candidates;
  candidates.reserve(answers.size());
  for (const auto& [version, entry] : answers)
    candidates.emplace_back(entry.queries.size(), version);
  const size_t earlier_count = candidates.size() - 1;
  const size_t group_count = std::min(max_count, earlier_count);
  std::vector<Version> versions;
  for (size_t group = 0; group < group_count; ++group) {
    const auto begin = candidates.begin() + group * earlier_count / group_count;
    const auto end = candidates.begin() + (group + 1) * earlier_count / group_count;
    versions.push_back(std::max_element(begin, end)->second);
  }
  versions.push_back(candidates.back().second);
  return versions;
}

void CheckAnswers(const OracleTree& tree, Version version, const Answers& answers) {
  const std::vector<QueryResult> expected = tree.AnswerQueries(answers.queries);
  for (size_t index = 0; index < expected.size(); ++index) {
    if (answers.results[index] == expected[index]) continue;
    throw VerificationFailure(fmt::format(
        "wrong answer to {}: got {}, expected {}",
        boost::trim_copy(FormatQueriesRequest({&answers.queries[index], 1})),
        DescribeResult(version, answers.results[index]), DescribeResult(version, expected[index])));
  }
}

void CheckExport(const OracleTree& tree, std::vector<Link>& exported_links) {
  std::ranges::sort(exported_links, IsLighter);
  for (size_t rank = 0; rank < std::max(tree.link_count(), exported_links.size()); ++rank) {
    const bool is_exported = rank < exported_links.size();
    if (rank < tree.link_count()) {
      const Link expected = tree.GetLink(rank);
      if (is_exported && exported_links[rank] == expected) continue;
      if (!is_exported || IsLighter(expected, exported_links[rank])) {
        throw VerificationFailure("the exported tree lacks " + DescribeLink(expected));
      }
    }
    throw VerificationFailure("the exported tree has the unexpected " +
                              DescribeLink(exported_links[rank]));
  }
}

void CheckExportChecksum(const OracleTree& tree, uint64_t export_checksum) {
  uint64_t expected_checksum = 0;
  for (size_t rank = 0; rank < tree.link_count(); ++rank) {
    expected_checksum += HashLink(tree.GetLink(rank));
  }
  if (export_checksum == expected_checksum) return;
  throw VerificationFailure(fmt::format("the exported tree has checksum {}, expected {}",
                                        export_checksum, expected_checksum));
}

}  // namespace

uint64_t HashLink(const Link& link) {
  uint64_t hash = 0;
  for (const uint64_t field : {link.id.value, link.site_a.value, link.site_b.value,
                               static_cast<uint64_t>(link.cost.key())}) {
    hash = MixBits(hash + field + 1);
  }
  return hash;
}

void Observations::AddAnswers(std::span<const Query> queries, const QueryResults& results) {
  if (queries.size() != results.results.size()) {
    throw VerificationFailure(fmt::format("{} queries got {} results at version {}", queries.size(),
                                          results.results.size(), results.version));
  }
  Answers& entry = answers[results.version];
  entry.queries.insert(entry.queries.end(), queries.begin(), queries.end());
  entry.results.insert(entry.results.end(), results.results.begin(), results.results.end());
}

VerifierReport VerifyObservations(History history, Observations observations,
                                  const VerifierOptions& options) {
  VerifierReport report{.last_version = history.CheckVersions()};
  CheckLastVersion(report.last_version, observations);

  const std::vector<Version> versions =
      SelectVersions(observations.answers, options.max_version_count);
  const Oracle oracle(std::move(history), versions, options.thread_count);
  const size_t concurrent_tree_count =
      std::clamp<size_t>(kMaxTreeBytes / OracleTree::kBytesPerSite / (oracle.site_count() + 1), 1,
                         options.thread_count);
  RunInParallel(versions.size(), concurrent_tree_count, [&](size_t index) {
    const OracleTree tree = oracle.ComputeTree(index);
    CheckAnswers(tree, versions[index], observations.answers.at(versions[index]));
    if (versions[index] != report.last_version) return;
    if (observations.export_checksum) {
      CheckExportChecksum(tree, *observations.export_checksum);
    } else {
      CheckExport(tree, observations.exported_links);
    }
    report.summary = std::get<TreeSummary>(tree.AnswerQueries({{TotalQuery{}}}).front());
  });

  for (const auto& [version, answers] : observations.answers) {
    if (version == report.last_version) {
      report.final_answer_count = answers.queries.size();
      continue;
    }
    report.sampled_answer_count += answers.queries.size();
    if (!std::ranges::binary_search(versions, version)) continue;
    report.checked_answer_count += answers.queries.size();
    ++report.checked_version_count;
  }
  return report;
}

}  // namespace spantree::verify
