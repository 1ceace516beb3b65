// Jobs and site names.
#include "log/catalog.h"

#include <gmock/gmock.h>

#include "graph/check.h"
#include "log/catalog_fixture.h"

namespace spantree {
namespace {

TEST_F(CatalogTest, ResumedJobCountsUnacknowledgedWritesAndRefusesDelayedOnes) {
  ASSERT_EQ(ResumeJob(7), 0);
  const SessionId first_session = session;
  cluster.network().SetFilter([](const sim::Envelope& envelope) {
    const wire::LogMessage& message = envelope.message.log();
    if (message.proposal().write().sequence() == 2) return sim::Verdict::kHold;
    return message.has_proposal_reply() ? sim::Verdict::kDrop : sim::Verdict::kDeliver;
  });
  for (const uint64_t sequence : {1, 2}) {
    ASSERT_EQ(GetErrorCode(cluster.Write(MakeSessionWrite(session, sequence, 5))),
              wire::OUTCOME_UNKNOWN);
  }
  cluster.network().SetFilter(nullptr);
  EXPECT_EQ(ResumeJob(7), 5);
  cluster.network().ReleaseHeldMessages();
  EXPECT_EQ(GetErrorCode(StartJob(7, first_session)), wire::SESSION_EXPIRED);
  EXPECT_EQ(GetErrorCode(StartJob(8, session)), wire::INVALID_ARGUMENT);
  EXPECT_EQ(StartJob(7, session).value().update_count(), 5);
  EXPECT_EQ(cluster.Write(MakeSessionWrite(session, 1)).value(), MakeRange(6, 6));

  wire::CatalogRequest finish;
  finish.set_finish_job_of_session(first_session.value);
  ASSERT_TRUE(CallCatalog(finish));
  EXPECT_EQ(ResumeJob(7), 6);
  finish.set_finish_job_of_session(session.value);
  ASSERT_TRUE(CallCatalog(finish));
  EXPECT_EQ(ResumeJob(7), 0);
}

TEST_F(CatalogTest, LostReplyGivesUnknownOutcomeOnlyForRequestsThatChangeState) {
  session = cluster.CreateSession().value();
  cluster.network().SetFilter([](const sim::Envelope& envelope) {
    return envelope.message.log().has_catalog_reply() ? sim::Verdict::kDrop
                                                      : sim::Verdict::kDeliver;
  });
  EXPECT_EQ(GetErrorCode(AddNames("Aachen\n")), wire::OUTCOME_UNKNOWN);
  EXPECT_EQ(GetErrorCode(StartJob(7, session)), wire::OUTCOME_UNKNOWN);
  wire::CatalogRequest request;
  request.set_close_session(session.value);
  EXPECT_EQ(GetErrorCode(CallCatalog(request)), wire::OUTCOME_UNKNOWN);

  request.set_add_site_names("Wesel\n");
  request.set_is_dry_run(true);
  EXPECT_EQ(GetErrorCode(CallCatalog(request)), wire::UNAVAILABLE);
  EXPECT_EQ(GetErrorCode(FindAllNames()), wire::UNAVAILABLE);
  cluster.network().SetFilter(nullptr);
  EXPECT_EQ(FindAllNames().value().site_names(), "Aachen\n");
}

TEST_F(CatalogTest, OtherUpdatesAreCountedFromTheFirstUpdateOfAJob) {
  const SessionId other_session = cluster.CreateSession().value();
  ASSERT_EQ(ResumeJob(7), 0);
  ASSERT_TRUE(cluster.Write(MakeSessionWrite(other_session, 1, 2)));
  EXPECT_EQ(StartJob(7, session).value().other_update_count(), 0);
  ASSERT_TRUE(cluster.Write(MakeSessionWrite(session, 1, 5)));
  EXPECT_EQ(StartJob(7, session).value().other_update_count(), 0);

  ASSERT_TRUE(cluster.Write(MakeSessionWrite(other_session, 2, 3)));
  ASSERT_EQ(ResumeJob(7), 5);
  EXPECT_EQ(StartJob(7, session).value().other_update_count(), 3);
  ASSERT_TRUE(cluster.Write(MakeSessionWrite(session, 1, 4)));
  cluster.TruncateAll();
  cluster.RestartAll();
  cluster.WaitUntilSettled();
  ASSERT_EQ(ResumeJob(7), 9);
  EXPECT_EQ(StartJob(7, session).value().other_update_count(), 3);
}

TEST_F(CatalogTest, JobsAndNamesSurviveExpiryTruncationAndEmptiedDisks) {
  ASSERT_TRUE(AddNames("Aachen\nWesel\n"));
  ASSERT_EQ(ResumeJob(7), 0);
  ASSERT_TRUE(cluster.Write(MakeSessionWrite(session, 1, 5)));
  cluster.world().RunFor(LogOptions().session_timeout + std::chrono::seconds(2));
  ASSERT_EQ(cluster.GetService(cluster.WaitForLeader()).GetStatus().session_count, 0);
  cluster.TruncateAll();
  ASSERT_TRUE(AddNames("Wesel\nTrier\n"));
  for (const NodeId member : cluster.members()) {
    cluster.GetMachine(member).Crash();
    cluster.GetMachine(member).disk().Erase();
    cluster.GetMachine(member).Start();
    cluster.WaitUntilSettled();
  }
  cluster.RestartAll();
  cluster.WaitUntilSettled();
  EXPECT_EQ(ResumeJob(7), 5);
  EXPECT_EQ(FindAllNames().value().site_names(), "Aachen\nWesel\nTrier\n");
}

TEST_F(CatalogTest, RestartResetsTheCountOnce) {
  ASSERT_EQ(ResumeJob(7), 0);
  ASSERT_TRUE(cluster.Write(MakeSessionWrite(session, 1, 5)));
  session = cluster.CreateSession().value();
  EXPECT_EQ(StartJob(7, session, /*restarts_job=*/true).value().update_count(), 0);
  ASSERT_TRUE(cluster.Write(MakeSessionWrite(session, 1, 2)));
  EXPECT_EQ(GetErrorCode(StartJob(7, session, /*restarts_job=*/true)), wire::CONFLICT);
  EXPECT_EQ(StartJob(7, session).value().update_count(), 2);
}

TEST_F(CatalogTest, SessionRestartsTheJobThatItHasResumed) {
  ASSERT_EQ(ResumeJob(7), 0);
  ASSERT_TRUE(cluster.Write(MakeSessionWrite(session, 1, 3)));
  ASSERT_EQ(ResumeJob(7), 3);
  for (int attempt = 0; attempt < 2; ++attempt) {
    EXPECT_EQ(StartJob(7, session, /*restarts_job=*/true).value().update_count(), 0);
  }
  ASSERT_TRUE(cluster.Write(MakeSessionWrite(session, 1, 2)));
  EXPECT_EQ(ResumeJob(7), 2);
}

TEST_F(CatalogTest, DelayedStartOfAnOlderSessionHasNoEffect) {
  const SessionId older_session = cluster.CreateSession().value();
  ASSERT_EQ(ResumeJob(7), 0);
  ASSERT_TRUE(cluster.Write(MakeSessionWrite(session, 1, 5)));
  EXPECT_EQ(GetErrorCode(StartJob(7, older_session)), wire::CONFLICT);
  ASSERT_TRUE(cluster.Write(MakeSessionWrite(session, 2)));

  wire::CatalogRequest request;
  request.set_close_session(session.value);
  ASSERT_TRUE(CallCatalog(request));
  session = cluster.CreateSession().value();
  ASSERT_TRUE(cluster.Write(MakeWrite(9)));
  cluster.TruncateAll();
  cluster.RestartAll();
  cluster.WaitUntilSettled();
  EXPECT_EQ(GetErrorCode(StartJob(7, older_session, /*restarts_job=*/true)), wire::CONFLICT);
  EXPECT_EQ(StartJob(7, session).value().update_count(), 6);
}

TEST_F(CatalogTest, FinishEndsASessionWhoseStartIsDelayed) {
  session = cluster.CreateSession().value();
  wire::CatalogRequest request;
  request.set_finish_job_of_session(session.value);
  ASSERT_TRUE(CallCatalog(request));
  EXPECT_EQ(GetErrorCode(StartJob(7, session)), wire::SESSION_EXPIRED);
}

TEST_F(CatalogTest, JobHasTheChecksumOfItsLastStoredRequest) {
  const auto write_with_checksum = [&](uint64_t sequence, std::optional<uint64_t> checksum) {
    WriteRequest request = MakeSessionWrite(session, sequence);
    request.job_checksum = checksum;
    return GetErrorCode(cluster.Write(request));
  };
  session = cluster.CreateSession().value();
  EXPECT_EQ(write_with_checksum(1, 10), wire::INVALID_ARGUMENT);
  EXPECT_FALSE(StartJob(7, session).value().has_job_checksum());
  EXPECT_EQ(write_with_checksum(1, 11), std::nullopt);
  EXPECT_EQ(write_with_checksum(2, 12), std::nullopt);
  EXPECT_EQ(write_with_checksum(1, 11), std::nullopt);
  EXPECT_EQ(write_with_checksum(4, 14), wire::UNAVAILABLE);
  cluster.TruncateAll();
  cluster.RestartAll();
  cluster.WaitUntilSettled();
  EXPECT_EQ(StartJob(7, session).value().job_checksum(), 12);
  EXPECT_EQ(write_with_checksum(3, std::nullopt), std::nullopt);
  EXPECT_FALSE(StartJob(7, session).value().has_job_checksum());
}

TEST_F(CatalogTest, RenewedSessionOutlastsItsTimeout) {
  const Duration timeout = LogOptions().session_timeout;
  session = cluster.CreateSession().value();
  wire::CatalogRequest request;
  request.set_renew_session(session.value);
  for (int step = 0; step < 2; ++step) {
    cluster.world().RunFor(timeout * 2 / 3);
    EXPECT_EQ(CallCatalog(request).value().session_timeout_us(), timeout.count());
  }
  cluster.world().RunFor(timeout + std::chrono::seconds(2));
  EXPECT_EQ(GetErrorCode(CallCatalog(request)), wire::SESSION_EXPIRED);
}

TEST_F(CatalogTest, InterruptedJobsBlockNoNewJobAndAnEvictedOneIsNotTakenForNew) {
  const auto interrupt_job = [&](uint64_t key) {
    ASSERT_EQ(ResumeJob(key), 0);
    ASSERT_TRUE(cluster.Write(MakeSessionWrite(session, 1)));
    wire::CatalogRequest request;
    request.set_close_session(session.value);
    ASSERT_TRUE(CallCatalog(request));
  };
  for (uint64_t key = 0; key <= kMaxInterruptedJobCount; ++key) interrupt_job(key);
  cluster.TruncateAll();
  cluster.RestartAll();
  cluster.WaitUntilSettled();
  interrupt_job(kMaxInterruptedJobCount + 1);

  EXPECT_EQ(ResumeJob(2), 1);
  session = cluster.CreateSession().value();
  for (const uint64_t key : {0, 1}) {
    EXPECT_EQ(GetErrorCode(StartJob(key, session)), wire::HISTORY_TRUNCATED);
  }
  EXPECT_EQ(StartJob(0, session, /*restarts_job=*/true).value().update_count(), 0);
  ASSERT_TRUE(cluster.Write(MakeSessionWrite(session, 1)));
  wire::CatalogRequest finish;
  finish.set_finish_job_of_session(session.value);
  ASSERT_TRUE(CallCatalog(finish));
  EXPECT_EQ(ResumeJob(0), 0);
}

TEST_F(CatalogTest, CollidingNameRefusesItsWholeRequest) {
  ASSERT_EQ(HashSiteName("site-12855586"), HashSiteName("site-34307493"));
  ASSERT_TRUE(AddNames("site-12855586\n"));
  EXPECT_EQ(GetErrorCode(AddNames("Aachen\nsite-34307493\n")), wire::INVALID_ARGUMENT);
  EXPECT_EQ(FindAllNames().value().site_names(), "site-12855586\n");
}

TEST_F(CatalogTest, OnlyAnAcceptedWriteStoresItsNames) {
  session = cluster.CreateSession().value();
  const auto write_names = [&](SessionId id, uint64_t sequence, std::string lines) {
    WriteRequest request = MakeSessionWrite(id, sequence, 2);
    request.site_names = std::move(lines);
    return GetErrorCode(cluster.Write(request));
  };
  ASSERT_TRUE(cluster.Write(MakeSessionWrite(session, 1)));
  EXPECT_EQ(write_names(session, 2, "site-12855586\n"), std::nullopt);
  EXPECT_EQ(write_names(session + 1, 1, "expired\n"), wire::SESSION_EXPIRED);
  EXPECT_EQ(write_names(session, 1, "conflict\n"), wire::SEQUENCE_CONFLICT);
  EXPECT_EQ(write_names(session, 4, "gap\n"), wire::UNAVAILABLE);
  EXPECT_EQ(write_names(session, 3, "collision\nsite-34307493\n"), wire::INVALID_ARGUMENT);
  LogService& leader = cluster.GetService(cluster.WaitForLeader());
  leader.SetPutRefusal(Error{wire::MEMORY_FULL, "memory is full"});
  EXPECT_EQ(write_names(session, 3, "full\n"), wire::MEMORY_FULL);
  leader.SetPutRefusal(std::nullopt);
  EXPECT_EQ(write_names(session, 3, "Aachen\nsite-12855586\n"), std::nullopt);
  EXPECT_EQ(FindAllNames().value().site_names(), "site-12855586\nAachen\n");
  EXPECT_EQ(cluster.ReadBounds().value().last_version, Version(5));
}

TEST_F(CatalogTest, LookupsAreAnsweredOnFullDisksAndAppendNoEntry) {
  ASSERT_TRUE(AddNames("Aachen\n"));
  const LogService& leader = cluster.GetService(cluster.WaitUntilSettled());
  const uint64_t commit_index = leader.GetStatus().commit_index;
  for (const NodeId member : cluster.members()) {
    sim::Disk& disk = cluster.GetMachine(member).disk();
    disk.options().capacity_bytes = disk.GetUsedBytes();
  }
  EXPECT_EQ(FindAllNames().value().site_names(), "Aachen\n");
  wire::CatalogRequest request;
  request.mutable_find_site_names()->add_ids(HashSiteName("Wesel").value);
  request.mutable_find_site_names()->add_ids(HashSiteName("Aachen").value);
  EXPECT_EQ(CallCatalog(request).value().site_names(), "Aachen\n");

  for (const NodeId member : cluster.members()) cluster.GetMachine(member).disk().options() = {};
  cluster.world().RunFor(std::chrono::seconds(1));
  EXPECT_EQ(leader.GetStatus().commit_index, commit_index);
}

TEST_F(CatalogTest, DeposedLeaderDoesNotOmitANewerName) {
  const NodeId old_leader = cluster.WaitForLeader();
  cluster.world().Isolate({old_leader});
  cluster.GetMachine(old_leader).Pause();
  ASSERT_TRUE(AddNames("Aachen\n"));

  cluster.IsolateWithNewClient(old_leader);
  cluster.GetMachine(old_leader).Resume();
  ASSERT_TRUE(cluster.GetService(old_leader).IsServingLeader());
  EXPECT_EQ(GetErrorCode(FindAllNames()), wire::UNAVAILABLE);
}

TEST_F(CatalogTest, NameIsComparedWithThoseThatItsSenderHasNotSeen) {
  const auto add_name = [&](const std::string& line, uint64_t key,
                            std::optional<uint64_t> compared_byte_count) {
    wire::CatalogRequest request;
    request.set_add_site_names(line);
    wire::LookAlikeKeys& keys = *request.mutable_look_alike_keys();
    keys.add_keys(key);
    if (compared_byte_count) keys.set_compared_byte_count(*compared_byte_count);
    return CallCatalog(request);
  };
  ASSERT_TRUE(add_name("A1\n", 1, 0));
  EXPECT_TRUE(add_name("A1\n", 1, 0));
  EXPECT_TRUE(add_name("B1\n", 2, 0));
  EXPECT_EQ(GetErrorCode(add_name("A2\n", 1, 0)), wire::INVALID_ARGUMENT);
  EXPECT_TRUE(add_name("A3\n", 1, std::nullopt));

  // The next leader has no keys of these names.
  cluster.RestartAll();
  cluster.WaitUntilSettled();
  EXPECT_EQ(GetErrorCode(add_name("B2\n", 2, 3)), wire::UNAVAILABLE);
  EXPECT_TRUE(add_name("B1\n", 2, 3));
  EXPECT_TRUE(add_name("C1\n", 3, 9));
  EXPECT_TRUE(add_name("D1\n", 4, 9));
  EXPECT_EQ(FindAllNames().value().site_names(), "A1\nB1\nA3\nC1\nD1\n");
}

TEST_F(CatalogTest, NameOfAWriteIsComparedWithThoseThatItsSenderHasNotSeen) {
  const auto write_name = [&](const std::string& line, uint64_t key) {
    WriteRequest request = MakeWrite(key);
    request.site_names = line;
    request.look_alike_keys.add_keys(key);
    request.look_alike_keys.set_compared_byte_count(0);
    return cluster.Write(std::move(request));
  };
  ASSERT_TRUE(write_name("A1\n", 1));
  EXPECT_TRUE(write_name("B1\n", 2));
  EXPECT_EQ(GetErrorCode(write_name("A2\n", 1)), wire::INVALID_ARGUMENT);
  EXPECT_EQ(FindAllNames().value().site_names(), "A1\nB1\n");
}

TEST(SiteNameTableTest, CountAndBytesAreBounded) {
  for (const size_t line_bytes : {8, 256}) {
    SiteNameTable table;
    const size_t name_count = std::min(kMaxSiteNameCount, kMaxSiteNameTableBytes / line_bytes);
    for (size_t index = 0; index < name_count; ++index) {
      table.AddName(fmt::format("{:x>{}}", index, line_bytes - 1));
    }
    EXPECT_EQ(table.FindNewLines(table.lines().substr(0, line_bytes)), "");
    EXPECT_THROW(table.FindNewLines("Aachen\n"), InputError);
    EXPECT_THROW(table.AddName("Aachen"), InputError);
  }
}

}  // namespace
}  // namespace spantree
