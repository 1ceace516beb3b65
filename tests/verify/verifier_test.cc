#include "verify/verifier.h"

#include <gmock/gmock.h>

#include <sstream>

#include "graph/check.h"
#include "verify/final_state.h"
#include "verify/history_files.h"

namespace spantree::verify {
namespace {

using testing::HasSubstr;
using testing::ThrowsMessage;

Link MakeLink(uint64_t id, uint64_t site_a, uint64_t site_b, int64_t cost) {
  return {LinkId(id), SiteId(site_a), SiteId(site_b), Cost::FromDecimal(cost)};
}

// A triangle at version 3. Version 4 deletes link 1, and version 5 reprices link 2.
class VerifierTest : public testing::Test {
 protected:
  VerifierTest() {
    std::istringstream graph("link_id,site_a,site_b,cost\n1,10,20,1\n2,20,30,2\n3,10,30,3\n");
    ReadConsecutiveUpdates(graph, Version(0), history);
    AddVersionedRows("5,reprice,2,,,7\n4,delete,1,,,\n");
    AddAnswer(3, PathMaxQuery{SiteId(10), SiteId(30)}, PathMaxResult{true, MakeLink(2, 20, 30, 2)});
    AddAnswer(4, InTreeQuery{LinkId(3)}, InTreeResult{true});
    summary.total_cost.Add(Cost::FromDecimal(10));
    AddAnswer(5, TotalQuery{}, summary);
    observations.export_version = Version(5);
    observations.exported_links = {MakeLink(2, 20, 30, 7), MakeLink(3, 10, 30, 3)};
  }

  void AddVersionedRows(const std::string& rows) {
    std::istringstream input("version,op,link_id,site_a,site_b,cost\n" + rows);
    ReadVersionedUpdates(input, history);
  }
  void AddAnswer(uint64_t version, Query query, QueryResult result) {
    observations.AddAnswers({&query, 1}, {Version(version), {result}});
  }
  VerifierReport Verify(size_t max_version_count = 8) {
    return VerifyObservations(history, observations, {max_version_count, /*thread_count=*/2});
  }
  void ExpectFailure(const std::string& message) {
    EXPECT_THAT([&] { Verify(); }, ThrowsMessage<VerificationFailure>(HasSubstr(message)));
  }

  History history;
  Observations observations;
  TreeSummary summary{.link_count = 2, .site_count = 3, .component_count = 1};
};

TEST_F(VerifierTest, AcceptsCorrectObservations) {
  const VerifierReport report = Verify();
  EXPECT_EQ(report.last_version, Version(5));
  EXPECT_EQ(report.summary, summary);
  EXPECT_EQ(report.checked_answer_count, 2);
  EXPECT_EQ(report.final_answer_count, 1);
}

TEST_F(VerifierTest, PrefersVersionsWithManyAnswers) {
  AddAnswer(3, InTreeQuery{LinkId(3)}, InTreeResult{false});
  const VerifierReport report = Verify(/*max_version_count=*/1);
  EXPECT_EQ(report.checked_version_count, 1);
  EXPECT_EQ(report.checked_answer_count, 2);
  EXPECT_EQ(report.sampled_answer_count, 3);
}

TEST_F(VerifierTest, RejectsAnAnswerThatIsRightOnlyAtAnotherVersion) {
  AddAnswer(3, InTreeQuery{LinkId(3)}, InTreeResult{true});
  ExpectFailure("wrong answer");
}

TEST_F(VerifierTest, RejectsATotalThatDiffersInItsLastDigit) {
  summary.total_cost.Add(Cost::FromDecimal(1, -20));
  AddAnswer(5, TotalQuery{}, summary);
  ExpectFailure("10.00000000000000000001");
}

TEST_F(VerifierTest, RejectsALostUpdate) {
  AddVersionedRows("6,delete,9,,,\n");
  ExpectFailure("updates are lost");
}

TEST_F(VerifierTest, RejectsAVersionAcknowledgedTwice) {
  AddVersionedRows("4,delete,9,,,\n");
  ExpectFailure("version 4 was acknowledged for two updates");
}

TEST_F(VerifierTest, RejectsADuplicateThatLeavesAGap) {
  AddVersionedRows("8,delete,9,,,\n");
  ExpectFailure("versions 6 to 7 belong to no acknowledged update");
}

TEST_F(VerifierTest, RejectsADuplicateOfTheLastUpdate) {
  observations.export_version = Version(6);
  AddAnswer(6, TotalQuery{}, summary);
  ExpectFailure("the records end at version 5");
}

TEST_F(VerifierTest, RejectsObservationsWithoutAnswers) {
  observations.answers.clear();
  ExpectFailure("no answer");
}

TEST_F(VerifierTest, RejectsEveryKindOfWrongExport) {
  std::vector<Link>& links = observations.exported_links;
  links = {MakeLink(3, 10, 30, 3)};
  ExpectFailure("lacks link 2");
  links = {MakeLink(3, 10, 30, 3), MakeLink(2, 20, 10, 7)};
  ExpectFailure("unexpected link 2");
  links = {MakeLink(3, 10, 30, 3), MakeLink(2, 20, 30, 7), MakeLink(2, 20, 30, 7)};
  ExpectFailure("unexpected link 2");
}

TEST_F(VerifierTest, SavedStateDetectsAChangeOfAnyFieldOfALink) {
  const Observations original = observations;
  const auto save_and_read = [&](const Link& first_link) {
    Observations saved = original;
    saved.exported_links[0] = first_link;
    std::istringstream input(FormatFinalState(saved));
    observations = {};
    ReadFinalState(input, observations);
  };
  save_and_read(original.exported_links[0]);
  EXPECT_EQ(Verify().checked_answer_count, 2);
  for (const Link& wrong_link : {MakeLink(1, 20, 30, 7), MakeLink(2, 10, 30, 7),
                                 MakeLink(2, 30, 20, 7), MakeLink(2, 20, 30, 8)}) {
    save_and_read(wrong_link);
    ExpectFailure("checksum");
  }
}

TEST_F(VerifierTest, NamesTheLineOfAMalformedRecord) {
  for (const char* rows : {"6,delete,9,,,\nx,delete,9,,,\n", "\n7,delete\n", "\n0,delete,9,,,\n"}) {
    EXPECT_THAT([&] { AddVersionedRows(rows); }, ThrowsMessage<InputError>(HasSubstr("line 3")));
  }
}

}  // namespace
}  // namespace spantree::verify
