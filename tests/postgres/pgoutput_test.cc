#include <gmock/gmock.h>

#include "graph/check.h"
#include "postgres/message_encoding.h"

namespace spantree::postgres {
namespace {

using Kind = ColumnValue::Kind;
using std::string_literals::operator""s;

template <class Message>
Message DecodeAs(std::string_view bytes) {
  return std::get<Message>(DecodeReplicationMessage(bytes));
}

TEST(PgoutputTest, BeginHasTheTransactionId) {
  const std::string body = EncodeInteger(100, 8) + "12345678" + EncodeInteger(0xfffffffe, 4);
  EXPECT_EQ(DecodeAs<BeginMessage>(EncodeLogData('B', body)).transaction_id, 0xfffffffe);
}

TEST(PgoutputTest, CommitHasTheLsnAfterItsRecord) {
  const std::string body = '\0' + EncodeInteger(100, 8) + EncodeInteger(148, 8) + "12345678";
  EXPECT_EQ(DecodeAs<CommitMessage>(EncodeLogData('C', body)).end_lsn, Lsn(148));
  EXPECT_EQ(DecodeAs<KeepaliveMessage>("k\0\0\0\1\0\0\0\2timetime\1"s).sent_lsn, ParseLsn("1/2"));
}

TEST(PgoutputTest, RelationMarksItsReplicaIdentity) {
  const std::string bytes =
      EncodeLogData('R', "\0\0\1\0public\0links\0d\0\2\1Id\0typemodi\0cost km\0typemodi"s);
  const auto message = DecodeAs<RelationMessage>(bytes);
  EXPECT_EQ(message.relation, 256);
  constexpr uint64_t kType = 0x747970656d6f6469;  // "typemodi".
  EXPECT_THAT(message.columns, testing::ElementsAre(testing::FieldsAre("Id", true, kType),
                                                    testing::FieldsAre("cost km", false, kType)));
}

TEST(PgoutputTest, UpdateDistinguishesEmptyNullAndUnchangedValues) {
  const std::string bytes = EncodeLogData('U', "\0\0\0\5K\0\1t\0\0\0\2idN\0\3t\0\0\0\0nu"s);
  const auto row = DecodeAs<RowMessage>(bytes);
  EXPECT_TRUE(row.is_update);
  EXPECT_EQ(row.old_tuple, (Tuple{{Kind::kText, "id"}}));
  EXPECT_EQ(row.new_tuple, (Tuple{{Kind::kText, ""}, {Kind::kNull}, {Kind::kUnchanged}}));
}

TEST(PgoutputTest, TruncateListsItsRelations) {
  const std::string bytes = EncodeLogData('T', "\0\0\0\2\3\0\0\0\7\xff\0\0\0"s);
  EXPECT_THAT(DecodeAs<TruncateMessage>(bytes).relations, testing::ElementsAre(7, 0xff000000));
}

TEST(PgoutputTest, RejectsMalformedMessages) {
  const Tuple tuple = {{Kind::kText, "12"}};
  const std::string bytes = EncodeRow({.is_update = true, .old_tuple = tuple, .new_tuple = tuple});
  for (size_t length = 0; length < bytes.size(); ++length) {
    EXPECT_THROW(DecodeReplicationMessage(bytes.substr(0, length)), InputError) << length;
  }
  for (const std::string& message :
       {bytes + 'n', EncodeLogData('S', ""), EncodeLogData('D', "1234" + EncodeTuple('N', tuple)),
        EncodeLogData('I', "1234N\0\1b\0\0\0\0"s)}) {
    EXPECT_THROW(DecodeReplicationMessage(message), InputError);
  }
}

TEST(PgoutputTest, StatusUpdateCountsTimeFromTheYear2000) {
  const std::string lsns = EncodeInteger(77, 8) + EncodeInteger(76, 8) + EncodeInteger(75, 8);
  EXPECT_EQ(EncodeStatusUpdate({Lsn(77), Lsn(76), Lsn(75)}, 946'684'800'000'009),
            'r' + lsns + EncodeInteger(9, 8) + '\1');
}

TEST(PgoutputTest, ParsesAndFormatsLsns) {
  EXPECT_EQ(ParseLsn("16/B374D848"), Lsn(0x16B374D848));
  EXPECT_EQ(FormatLsn(Lsn(0xA00000001)), "A/1");
  for (const char* text : {"", "16", "16/", "1/100000000", "1/2x"}) {
    EXPECT_THROW(ParseLsn(text), InputError) << text;
  }
}

}  // namespace
}  // namespace spantree::postgres
