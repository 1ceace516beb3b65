// Headers, delimiters, encodings and foreign formats.
#include <sstream>

#include "format/csv_conversion.h"

namespace spantree {
namespace {

constexpr std::string_view kExpectedRows = "1,5,6,1.5\n2,6,7,3\n";

TEST(CsvLayoutTest, SkipsLinesThatAreNoRows) {
  for (const char* text :
       {" from | to | cost \n------+----+------\n    5 |  6 |  1.5\n    6 |  7 |    3\n(2 rows)\n",
        "+---+---+---+\n| from | to | cost |\n+---+---+---+\n| 5 | 6 | 1.5 |\n| 6 | 7 | 3 "
        "|\n+---+---+---+\n",
        "| from | to | cost |\n|:--|---|--:|\n| 5 | 6 | 1.5 |\n| 6 | 7 | 3 |\n",
        "\ufefffrom,to,cost\n5,6,1.5\n\ufefffrom,to,cost\n6,7,3\n"}) {
    EXPECT_EQ(ConvertCsv(text), kExpectedRows) << text;
  }
  EXPECT_THAT(ConvertCsv("from|to|cost\n5|6|1\n(2 rows)\n"),
              IsErrorWith("counts 2 rows, but the table has 1"));
}

TEST(CsvLayoutTest, SkipsAnyCommentAboveTheHeader) {
  std::string long_comment;
  for (int index = 0; index < 300; ++index) long_comment += "# license\n";
  for (const std::string comment :
       {"# Fields: from, to, cost\n", "#Fields: from; to; cost\n", "// from to cost\n\n// 2 3\n",
        "-- cost, to, from\n", "# extent: 1,2,3,4\n", "#extent:1,2,3,4\n", "% 3 3 2\n", "%3 3\n",
        "# links from one site to another\n# id, from, to, cost\n", "# ducts, \"4 inch\n",
        "# delimiter: \",\"\r\n", "#delimiter:\",\"\n", "-- delimiter: \",\"\n",
        "# Fields: id, from, to, cost\nBackbone\n", long_comment.c_str()}) {
    for (const char* marker : {"", "# "}) {
      for (const char delimiter : {',', ';', '\t', '|', ' '}) {
        const std::string text = fmt::format("{1}{2}from{0}to{0}cost\n5{0}6{0}1.5\n6{0}7{0}3\n",
                                             delimiter, comment, marker);
        EXPECT_EQ(ConvertCsv(text), kExpectedRows) << text;
      }
    }
  }
  EXPECT_EQ(ConvertCsv("# id, from, to\nLinks of 2027\nfrom,to,cost\n5,6,1\n"), "1,5,6,1\n");
  EXPECT_EQ(ConvertCsv("# from,to,cost\nsource,target,1\n"), "1,source,target,1\n");
  EXPECT_THAT(ConvertCsv("#12,5,6\nfrom,to,cost\n"), IsErrorWith("the header follows the row"));
  EXPECT_THAT(ConvertCsv("# from,to,cost\nA,B,1\nto,from,cost\n"), IsErrorWith("line 3"));
}

TEST(CsvLayoutTest, RefusesEachRowWithMoreFieldsThanAnother) {
  for (const char delimiter : {',', ';', '\t', '|'}) {
    for (const std::string_view header :
         {"", "from;to;speed;cost;name\n", "from;to;speed;cost;name;\n"}) {
      CsvOptions options;
      if (header.empty()) options.layout = {"site_a=1,site_b=2,cost=4", {}, /*has_header=*/false};
      for (const char* suffix : {"", ";", ";;"}) {
        for (unsigned shifted_rows = 0; shifted_rows < 0b111; ++shifted_rows) {
          std::string text(header);
          for (int index = 0; index < 3; ++index) {
            const bool is_shifted = (shifted_rows >> index & 1) != 0;
            text += fmt::format("{};9;{};0.5;{}\n", index, is_shifted ? "50;30" : "50", suffix);
          }
          std::ranges::replace(text, ';', delimiter);
          if (shifted_rows == 0) {
            EXPECT_EQ(ConvertCsv(text, options), "1,0,9,0.5\n2,1,9,0.5\n3,2,9,0.5\n") << text;
            continue;
          }
          const std::string row = fmt::format("(row {})", std::countr_zero(shifted_rows) + 1);
          EXPECT_THAT(ConvertCsv(text, options), IsErrorWith(row, "quote any value")) << text;
        }
      }
    }
  }
}

TEST(CsvLayoutTest, PlainRowsCountTowardTheFieldCount) {
  for (const auto& [suffix, last_suffix] : {std::pair("", ","), {",", ""}}) {
    std::string text(kGraphCsvHeader);
    for (int id = 1; id < 2000; ++id) text += fmt::format("{},5,6,7{}\n", id, suffix);
    EXPECT_THAT(ConvertCsv(text), testing::EndsWith("\n1999,5,6,7\n"));
    EXPECT_THAT(ConvertCsv(text + fmt::format("2000,5,6,7{}\n", last_suffix)),
                IsErrorWith("(row 2000)", "fields"));
  }
}

TEST(CsvLayoutTest, OnlyADeleteMayHaveFewerFields) {
  for (const std::string header : {"op,id,cost\n", "op,id,cost,\n"}) {
    for (const char* rows : {"delete,1\nreprice,2,5\n", "delete,1,\nreprice,2,5,\n",
                             "delete,1,,\nreprice,2,5,\n", "delete,1\nreprice,2,5,\n"})
      EXPECT_EQ(ConvertCsv(header + rows), "delete,1,,,\nreprice,2,,,5\n") << header << rows;
  }
  for (const char* rows : {"delete,a,1,2,\ndelete,b,3,\n", "delete,b,3,\ndelete,a,1,2,\n",
                           "delete,a,1,,\nreprice,b,3,4\n"})
    EXPECT_THAT(ConvertCsv(std::string("op,owner,id,cost\n") + rows), IsErrorWith("has 5 fields"))
        << rows;
}

TEST(CsvLayoutTest, RefusesAShiftedRowAmongCompleteDeletes) {
  const std::string header = "op;id;speed;cost;name\n";
  std::string deletes;
  for (int id = 1; id <= 2000; ++id) deletes += fmt::format("delete;{};;;\n", id);
  for (const std::string& rows :
       {deletes + "reprice;2;50;30;4;\n", "reprice;2;50;30;4;\n" + deletes})
    EXPECT_THAT(ConvertCsv(header + rows), IsErrorWith("has 6 fields"));
  EXPECT_EQ(ConvertCsv(header + "delete;1;\nreprice;2;50;4;;\n"), "delete,1,,,\nreprice,2,,,4\n");
}

TEST(CsvLayoutTest, TruncatedRowOfAPipeIsNeitherReadNorEvidence) {
  const auto read_first_row = [](const std::string& text) {
    std::istringstream input(text);
    return CsvReader(input, {.is_pipe = true}).ReadUpdates(1);
  };
  for (const char* line_end : {"\n", "\r\n", "\r", "\n  "})
    EXPECT_EQ(read_first_row(std::string("id;from;to;cost\n1;5;6;7") + line_end).size(), 1);
  // 1.2 would show a decimal point, but may be the start of 1.200.
  for (const auto& [rows, expected] :
       {std::pair("1;5;6;7", "without a line end"), {"1;5;6;1.250\n2;6;7;1.2", "ambiguous"}}) {
    const std::string text = std::string("id;from;to;cost\n") + rows;
    EXPECT_THAT([&] { read_first_row(text); },
                testing::ThrowsMessage<InputError>(testing::HasSubstr(expected)));
  }
}

TEST(CsvLayoutTest, ColumnThatIsTakenForTheOpIsNamedWithItsRemedy) {
  for (const char* text :
       {"from,to,cost,Action\n5,6,1,dig\n", "id,from,to,cost,Action\n1,5,6,1,dig\n",
        "id,from,to,cost,Action\n1,5,6,1,\n"}) {
    EXPECT_THAT(ConvertCsv(text), IsErrorWith("\"Action\"", "--columns op=")) << text;
    EXPECT_EQ(ConvertCsv(text, {.layout = {"op="}}), "1,5,6,1\n") << text;
  }
}

TEST(CsvLayoutTest, NeverSkipsARowOrAnIdColumn) {
  EXPECT_THAT(ConvertCsv("Aue,Bonn,1.5\nfrom,to,cost\nGera,Hof,3\n"),
              IsErrorWith("line 2: the header follows the row"));
  EXPECT_EQ(ConvertCsv("id\u200b,from,to,cost\n9,5,6,1\n"), "9,5,6,1\n");
}

TEST(CsvLayoutTest, ReadsColumnsByIndexWithoutAHeader) {
  const CsvOptions options{.layout = {"site_a=1,site_b=2,cost=3", {}, /*has_header=*/false}};
  for (const char* text : {"5 6 1.5\n6 7 3\n", "# 2 links\n\n  5  6 1,5 \r\n6\t7 \t3",
                           "5,6,1.5,x\n6,7,3,y\n", "5;6;1,5\n6;7;3\n", "5\t6\t1.5\n6\t7\t3\n",
                           "5.0e+00 6.0e+00 1.5e+00\n6.0e+00 7.0e+00 3.0e+00\n"}) {
    EXPECT_THAT(ConvertCsv(text), IsErrorWith("--no-header", "--columns site_a=1,site_b=2,cost=3"));
    EXPECT_EQ(ConvertCsv(text, options), kExpectedRows) << text;
  }
  EXPECT_EQ(ConvertCsv("#1 \"Old Mill\" 2\n", options), "1,#1,Old Mill,2\n");
  EXPECT_THAT(ConvertCsv("5 6 1\n6 7 3 000\n", options),
              IsErrorWith("line 2", "the first row has 3"));
  EXPECT_THAT(ConvertCsv("5 6\n", options), IsErrorWith("fewer than 3 columns"));
  EXPECT_THAT(ConvertCsv("from,to,cost\n", options), IsErrorWith("omit --no-header"));
  EXPECT_THAT(ConvertCsv("5 6 1\n", {.layout = {.has_header = false}}),
              IsErrorWith("needs column indices"));
}

TEST(CsvLayoutTest, ReadsOtherDelimitersOnRequest) {
  for (const auto& [name, text] :
       {std::pair("space", "# from to cost (note)\n5 6 1.5 a\n6  7 3 b\n"),
        {"~", "from~to~cost\n5~6~1.5\n6~7~3\n"},
        {":", "from:to:cost\n5:6:1.5\n6:7:3\n"}}) {
    EXPECT_THAT(ConvertCsv(text), IsErrorWith("--delimiter"));
    EXPECT_EQ(ConvertCsv(text, {.layout = {.delimiter = ParseDelimiter(name)}}), kExpectedRows);
  }
  for (const char* text :
       {"# from to cost\n5 6 1.5\n6  7 3\n", "id from to cost\n1 5 6 1.5\n2 6 7 3\n"}) {
    EXPECT_EQ(ConvertCsv(text), kExpectedRows) << text;
    EXPECT_EQ(ConvertCsv(text, {.layout = {.delimiter = ' '}}), kExpectedRows) << text;
  }
  for (const char* text : {"", "\"", ".", "7", ";;"})
    EXPECT_THROW(ParseDelimiter(text), InputError);
}

TEST(CsvLayoutTest, ConstantCostReplacesOnlyAMissingColumn) {
  const CsvOptions options{.constant_cost = Cost::Parse("1.125")};
  EXPECT_THAT(ConvertCsv("from;to\n5;6\n"), IsErrorWith("--cost 1"));
  EXPECT_EQ(ConvertCsv("from;to\n5;6\n", options), "1,5,6,1.125\n");
  EXPECT_EQ(ConvertCsv("op,id,from,to\ndelete,4,,\nput,1,5,6\n", options),
            "delete,4,,,\n1,5,6,1.125\n");
  EXPECT_THAT(ConvertCsv("from,to,cost\n5,6,2\n", options), IsErrorWith("omit --cost"));
}

TEST(CsvLayoutTest, DeleteAndRepriceMayRepeatTheLink) {
  const std::string header(kUpdatesCsvHeader);
  EXPECT_EQ(ConvertCsv(header + "delete,1,5,6,1.5\nreprice,1,Aue,Hof,3\nDELETE,2,NA,NA,NA\n"),
            "delete,1,,,\nreprice,1,,,3\ndelete,2,,,\n");
  EXPECT_THAT(ConvertCsv(header + "delete,5,6\n"), IsErrorWith("must be empty"));
  EXPECT_THAT(ConvertCsv(header + "delete,5,6,1.5\n"), IsErrorWith("must be empty"));
}

TEST(CsvLayoutTest, LinkIdErrorsNameTheRemedy) {
  EXPECT_THAT(ConvertCsv("id,from,to,cost\ne0,5,6,1\n"), IsErrorWith("--columns link_id="));
  EXPECT_THAT(ConvertCsv("id,from,to,cost\n4,5,6,1\n9,5,6,1\n4.0,6,7,1\n"),
              IsErrorWith("line 4", "link_id 4 appears twice, first on line 2", "op column"));
}

std::string EncodeUtf16(std::u16string_view text) {
  return {reinterpret_cast<const char*>(text.data()), 2 * text.size()};
}

TEST(CsvLayoutTest, ReadsOtherEncodingsOnRequest) {
  const std::string utf16_text = EncodeUtf16(u"\ufefffrom,to,cost\nMühle,Hof,1\n");
  for (const auto& [encoding, text] : {std::pair<std::string, std::string>("utf-16", utf16_text),
                                       {"utf-16le", utf16_text.substr(2)},
                                       {"windows-1252", "from,to,cost\nM\xfchle,Hof,1\n"}}) {
    EXPECT_THAT(ConvertCsv(text), IsErrorWith("--encoding " + encoding));
    EXPECT_EQ(ConvertCsv(text, {.encoding = encoding}), "1,Mühle,Hof,1\n");
  }
  EXPECT_EQ(ConvertCsv("cost,from,to\n1,Hue,Vinh", {.encoding = "windows-1258"}), "1,Hue,Vinh,1\n");
  EXPECT_THAT(ConvertCsv(utf16_text + "x", {.encoding = "utf-16"}),
              IsErrorWith("not utf-16 at byte offset 52"));
  EXPECT_THAT(ConvertCsv("\ufeffid,from,to,cost\n", {.encoding = "latin1"}),
              IsErrorWith("without --encoding"));
  for (const char* encoding : {"utf-8//IGNORE", "windows-1", "klingon"}) {
    EXPECT_THAT(ConvertCsv("", {.encoding = encoding}), IsErrorWith("is not supported"));
  }
}

TEST(CsvLayoutTest, DecodesAcrossBufferBoundaries) {
  constexpr size_t kRecordCount = 700'000;
  std::u16string text;
  for (size_t index = 0; index < kRecordCount; ++index) text += u"\U0001f5fc\U0001f5fc\n";
  std::istringstream input(EncodeUtf16(text));
  size_t matching_count = 0;
  CsvTokenizer tokenizer(input, "utf-16le");
  while (tokenizer.ReadRecord())
    matching_count += tokenizer.record_text() == "\U0001f5fc\U0001f5fc\n" ? 1 : 0;
  EXPECT_EQ(matching_count, kRecordCount);
  EXPECT_EQ(tokenizer.line_number(), kRecordCount);
}

TEST(CsvLayoutTest, NamesForeignFormats) {
  for (const auto& [text, expected] : {std::pair("<?xml version=\"1.0\"?>\n", "XML"),
                                       {"{\n  \"type\": 1}", "JSON"},
                                       {R"({"columns":["id","from","to","cost"]})", "JSON"},
                                       {"\x28\xb5\x2f\xfd", "zstdcat"},
                                       {"%%MatrixMarket matrix\n3 3 1\n", "Matrix Market"}}) {
    EXPECT_THAT(ConvertCsv(text), IsErrorWith("the input is", expected));
  }
}

}  // namespace
}  // namespace spantree
