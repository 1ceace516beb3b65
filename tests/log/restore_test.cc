#include <gmock/gmock.h>

#include "log/log_cluster.h"
#include "log/log_state.h"

namespace spantree {
namespace {

class RestoreTest : public testing::Test {
 protected:
  // The backup has three updates.
  Result<wire::Restore> StartRestore(uint64_t base_version, uint64_t backup_checksum = 7) {
    wire::Restore restore;
    restore.set_backup_checksum(backup_checksum);
    restore.set_base_version(base_version);
    restore.set_update_count(3);
    restore.set_session(cluster.CreateSession().value().value);
    return cluster.WaitForResult(
        cluster.StartCall<wire::Restore>(&LogClient::StartRestore, restore));
  }

  LogCluster cluster{3, MakeOptionsWithoutEpochs()};
};

TEST_F(RestoreTest, OnlyTheLatestSessionWritesUntilTheBackupIsStored) {
  const SessionId first_session(StartRestore(1000).value().session());
  EXPECT_EQ(cluster.Write(MakeSessionWrite(first_session, 1)).value(), MakeRange(1001, 1001));
  EXPECT_EQ(GetErrorCode(cluster.Read({})), wire::HISTORY_TRUNCATED);
  EXPECT_THAT(cluster.ReadLinkIds(Version(1000)), testing::ElementsAre(1));
  cluster.TruncateAll();
  cluster.RestartAll();
  cluster.WaitUntilSettled();
  EXPECT_EQ(cluster.ReadBounds().value().restored_version, Version(1003));
  EXPECT_EQ(GetErrorCode(cluster.Write(MakeWrite(9))), wire::UNAVAILABLE);
  EXPECT_EQ(GetErrorCode(StartRestore(2000, /*backup_checksum=*/8)), wire::INVALID_ARGUMENT);

  const wire::Restore resumed = StartRestore(2000).value();
  EXPECT_EQ(resumed.base_version(), 1000);
  EXPECT_EQ(resumed.stored_update_count(), 1);
  ASSERT_TRUE(cluster.Write(MakeSessionWrite(SessionId(resumed.session()), 1, 2)));
  EXPECT_EQ(GetErrorCode(cluster.Write(MakeSessionWrite(first_session, 2))), wire::SESSION_EXPIRED);
  EXPECT_EQ(cluster.Write(MakeWrite(9)).value(), MakeRange(1004, 1004));
  EXPECT_EQ(GetErrorCode(StartRestore(3000)), wire::INVALID_ARGUMENT);
}

TEST_F(RestoreTest, StartsAboveTheGapsOfForcedRecoveries) {
  cluster.WaitUntilSettled();
  cluster.RecoverFrom({0, 1});
  cluster.RecoverFrom({0, 1});
  const LogBounds bounds = cluster.ReadBounds().value();
  ASSERT_EQ(bounds.forced_recovery_count, 2);
  const wire::Restore restore = StartRestore(1000).value();
  EXPECT_EQ(Version(restore.base_version()), bounds.last_version + 1);
  EXPECT_EQ(restore.stored_update_count(), 0);
  EXPECT_TRUE(cluster.ReadBounds().value().lost_versions.CheckVersion(bounds.last_version));
  EXPECT_EQ(GetErrorCode(StartRestore(1000, /*backup_checksum=*/8)), wire::INVALID_ARGUMENT);
}

TEST_F(RestoreTest, WriteBeforeAForcedRecoveryStillPreventsIt) {
  ASSERT_TRUE(cluster.Write(MakeWrite(1)));
  cluster.RecoverFrom({0, 1});
  EXPECT_EQ(GetErrorCode(StartRestore(1000)), wire::INVALID_ARGUMENT);
}

TEST_F(RestoreTest, DelayedStartOfAnOlderSessionHasNoEffect) {
  const SessionId older_session = cluster.CreateSession().value();
  wire::Restore restore = StartRestore(1000).value();
  const SessionId session(restore.session());
  restore.set_session(older_session.value);
  const auto call = cluster.StartCall<wire::Restore>(&LogClient::StartRestore, restore);
  EXPECT_EQ(GetErrorCode(cluster.WaitForResult(call)), wire::CONFLICT);
  EXPECT_EQ(cluster.Write(MakeSessionWrite(session, 1)).value(), MakeRange(1001, 1001));
}

TEST_F(RestoreTest, NamesAreRefusedUntilTheBackupIsStored) {
  const auto call_catalog = [&](const wire::CatalogRequest& request) {
    return cluster.WaitForResult(
        cluster.StartCall<wire::CatalogReply>(&LogClient::CallCatalog, request));
  };
  const SessionId session(StartRestore(1000).value().session());
  wire::CatalogRequest lookup;
  lookup.mutable_find_site_names();
  EXPECT_EQ(GetErrorCode(call_catalog(lookup)), wire::UNAVAILABLE);
  wire::CatalogRequest addition;
  addition.set_add_site_names("Aachen\n");
  EXPECT_EQ(GetErrorCode(call_catalog(addition)), wire::UNAVAILABLE);

  addition.set_add_site_names("Bonn\n");
  addition.set_is_from_backup(true);
  ASSERT_TRUE(call_catalog(addition));
  ASSERT_TRUE(cluster.Write(MakeSessionWrite(session, 1, 3)));
  EXPECT_EQ(call_catalog(lookup).value().site_names(), "Bonn\n");
}

TEST_F(RestoreTest, UsedLogAndBaseVersionOutOfRangeAreRefused) {
  EXPECT_EQ(GetErrorCode(StartRestore(0)), wire::INVALID_ARGUMENT);
  EXPECT_EQ(GetErrorCode(StartRestore(kMaxBaseVersion + 1)), wire::INVALID_ARGUMENT);
  EXPECT_EQ(cluster.Write(MakeWrite(1)).value(), MakeRange(1, 1));
  EXPECT_EQ(GetErrorCode(StartRestore(1000)), wire::INVALID_ARGUMENT);
}

}  // namespace
}  // namespace spantree
