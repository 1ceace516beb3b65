// Inputs with more than one reading are refused, and their ordinary relatives are not.
#include "format/csv_conversion.h"

namespace spantree {
namespace {

CsvOptions MakeConstantCostOptions() { return {.constant_cost = Cost::Parse("1")}; }

CsvOptions MakeSpaceOptions() { return {.layout = {.delimiter = ' '}}; }

void ExpectReadOnlyWithSpaceDelimiter(std::string_view text, std::string_view expected) {
  EXPECT_THAT(ConvertCsv(text), IsErrorWith("--delimiter space")) << text;
  EXPECT_EQ(ConvertCsv(text, MakeSpaceOptions()), expected) << text;
}

void ExpectReadOnlyWithoutRowNames(std::string_view text, std::string_view expected,
                                   CsvOptions options = {}) {
  EXPECT_THAT(ConvertCsv(text, options), IsErrorWith("--no-row-names")) << text;
  options.layout.has_row_names = false;
  EXPECT_EQ(ConvertCsv(text, options), expected) << text;
}

TEST(AmbiguousRowsTest, RefusesRowsThatMayStartWithARowName) {
  for (const char* text :
       {"\"from\"\t\"to\"\t\"weight\"\t\"note\"\n\"1\"\t10\t20\t4\t\n\"2\"\t20\t30\t7\t\n",
        "from;to;weight;note\n8;10;20;4,5;\n3;20;30;7;\n", "id|from|to|cost|x\n1|1|10|20|4|\n",
        "from,to,weight,note\n1,10,20.0,4,\n",
        "\"from\" \"to\" \"weight\" \"note\"\n\"1\" 10 20 4 \n"}) {
    EXPECT_THAT(ConvertCsv(text), IsErrorWith("line 2", "row name")) << text;
  }
  EXPECT_THAT(ConvertCsv("from;to;note\n1;10;20;\n2;20;30;\n", MakeConstantCostOptions()),
              IsErrorWith("row name"));
  for (const char* text :
       {"from;to;cost\n5;6;1;\n5;7;2;\n", "from;to;cost;x\n5;6;1;a;\n5;7;2;b;\n",
        "from to cost\n5 6 1 \n5 7 2\n", "from;to;cost;x;\n5;6;1;40;\n5;7;2;10;\n"}) {
    EXPECT_EQ(ConvertCsv(text), "1,5,6,1\n2,5,7,2\n") << text;
  }
}

TEST(AmbiguousRowsTest, ReadsRowsWithATrailingDelimiterIfAShiftWouldDamageTheirIds) {
  EXPECT_EQ(ConvertCsv("id;from;to;cost;built\n1;11;12;3;2020;\n2;12;13;4,5;2021;\n"),
            "1,11,12,3\n2,12,13,4.5\n");
  for (const char* text : {"id;from;to;cost;built\n1;Aue;Hof;3;2020;\n2;Hof;Ulm;4;2021;\n",
                           "from;to;cost;built\nAue;Hof;3;2020;\nHof;Ulm;4;2021;\n"}) {
    ExpectReadOnlyWithoutRowNames(text, "1,Aue,Hof,3\n2,Hof,Ulm,4\n");
  }
  // R's tables with mixed sites are irregular in both readings.
  const SiteNameCollector names(false, [](std::string_view) { return true; });
  for (const char* text : {"from;to;cost;note\n1;Aue;35;4;\n2;Hof;36;7;\n",
                           "from;to;cost;note\n1;1;1.1;4;\n2;1.1;1.2;7;\n"}) {
    EXPECT_THAT(ConvertCsv(text, {}, names), IsErrorWith("row name")) << text;
  }
}

// write.table(append = TRUE, col.names = FALSE) numbers the rows of each call from 1.
TEST(AmbiguousRowsTest, RefusesRowNamesThatRepeat) {
  const char* text = "\"from\";\"to\";\"cost\";\"note\"\n\"1\";10;20;4;\n\"1\";20;30;7;\n";
  EXPECT_THAT(ConvertCsv(text), IsErrorWith("--row-names"));
  EXPECT_EQ(ConvertCsv(text, {.layout = {.has_row_names = true}}), "1,10,20,4\n2,20,30,7\n");
  ExpectReadOnlyWithoutRowNames("from;to;cost;x\n5;6;1;40;\n5;7;2;10;\n", "1,5,6,1\n2,5,7,2\n");
}

TEST(AmbiguousRowsTest, RefusesRowNamesIfTheLastRowHasLostItsTrailingSpace) {
  EXPECT_THAT(ConvertCsv("\"from\" \"to\" \"cost\" \"note\"\n\"1\" 10 20 4 \n\"2\" 20 30 7"),
              IsErrorWith("row name"));
}

TEST(AmbiguousRowsTest, OptionDecidesWhetherRowsHaveNames) {
  const CsvOptions options{.layout = {.has_row_names = true}};
  for (const char delimiter : {';', '\t', '|', ','}) {
    std::string text = "id;from;to;ducts;cost;note\n1;7;11;12;48;5;\n2;8;12;13;96;7;\n";
    std::ranges::replace(text, ';', delimiter);
    EXPECT_THAT(ConvertCsv(text), IsErrorWith("--row-names")) << text;
    EXPECT_EQ(ConvertCsv(text, options), "7,11,12,5\n8,12,13,7\n") << text;
    ExpectReadOnlyWithoutRowNames(text, "1,7,11,48\n2,8,12,96\n", {.ignores_extra_columns = true});
  }
  for (const char* text : {"\"from\" \"to\" \"cost\"\n\"1\" 5 6 7\n", "from,to,cost\na,5,6,7\n"}) {
    EXPECT_THAT(ConvertCsv(text), IsErrorWith("--row-names")) << text;
    EXPECT_EQ(ConvertCsv(text, options), "1,5,6,7\n") << text;
  }
  EXPECT_EQ(ConvertCsv("from;to;cost\n1;5;6;7\nfrom;to;cost\n1;6;8;9\n", options),
            "1,5,6,7\n2,6,8,9\n");
  EXPECT_EQ(ConvertCsv(",from,to,cost\na,5,6,7\n", options), "1,5,6,7\n");
  EXPECT_THAT(ConvertCsv("from,to,cost,year\n5,6,7,2020\n", options), IsErrorWith("has 4 fields"));
}

TEST(AmbiguousRowsTest, RefusesRowNamesBeforeIrregularIds) {
  const SiteNameCollector names(false, [](std::string_view) { return true; });
  for (const char* text :
       {"from;to;capacity;cost;note\n1;101;201;48;5;\n2;102;202a;96;7;\n",
        "from;to;capacity;cost;note\n\"1\";101;201;48;5;\n\"2\";102;;96;7;\n",
        "from;to;cost;id;note\n4;101;201;5;L1;\n9;102;202;7;L2;\n",
        "from;to;capacity;cost;note\n\"a\";Aue;201;48;5;\n\"b\";Hof;202;96;7;\n"}) {
    EXPECT_THAT(ConvertCsv(text, {}, names), IsErrorWith("row name")) << text;
  }
}

TEST(AmbiguousRowsTest, RefusesRowNamesAlthoughSomeRowsHaveGaps) {
  for (const char* text :
       {"from;to;capacity;cost;note\n1;101;;48;5;\n2;102;202;96;7;\n",
        "from;to;capacity;cost;note\n\"1\";101;;48;5;\n\"2\";102;202;96;7;\n",
        "from;to;capacity;cost;note\n1;101;201;48;5;\n2;102;;96;7;\n",
        "from;to;cost;note\n1;101;201;5;\n2;102;202;;\n",
        "from;to;cost;note\n1;101;201;NA;\n2;102;202;7;\n",
        "id;from;to;capacity;cost;note\n1;7;101;;48;5;\n2;8;102;202;96;7;\n",
        "id;from;to;capacity;cost;note\n1;7;101;201;48;5;\n2;8;102;202a;96;7;\n"}) {
    EXPECT_THAT(ConvertCsv(text), IsErrorWith("row name")) << text;
  }
  for (const char* text :
       {"from;to;cost;note\n5;6;1;;\n6;7;2;;\n", "from;to;cost\n5;6;1;\n6;7;2;\n",
        "from;to;cost;note\n5;6;1;;\n6;7;2;old;\n"}) {
    EXPECT_EQ(ConvertCsv(text), "1,5,6,1\n2,6,7,2\n") << text;
  }
}

TEST(AmbiguousRowsTest, ReadsASparseNumericColumnBeforeATrailingDelimiter) {
  ExpectReadOnlyWithoutRowNames("id;from;to;type;cost;built\n1;5;6;a;1;2020;\n2;6;7;b;2;;\n",
                                "1,5,6,1\n2,6,7,2\n");
  ExpectReadOnlyWithoutRowNames("from;to;cost;built\n5;6;1;;\n6;7;2;2020;\n7;8;3;;\n",
                                "1,5,6,1\n2,6,7,2\n3,7,8,3\n");
}

TEST(AmbiguousRowsTest, RefusesRowNamesUnderAHeaderThatHasLostItsIndent) {
  for (const char* text : {"source  target  weight cable type\n"
                           "0      11      21     5.5      fiber\n"
                           "1      12      22     7.0     copper",
                           "link id  from  to  cost\r\n10        7    11  21     5\r\n",
                           "from  to  cost  l\u00e4nge km\n0    11  21     5         3\n",
                           "from to cost km\n1   11 21       5\n"}) {
    EXPECT_THAT(ConvertCsv(text), IsErrorWith("line 1", "row name")) << text;
    EXPECT_THAT(ConvertCsv(text, MakeSpaceOptions()), IsErrorWith("line 2", "row name")) << text;
  }
  for (const char* text :
       {"from  to  cost  type\n   5   6     1 fiber\n   6   7     2 fiber\n",
        "from to cost type\n5    6  1    underground\n6    7  2    underground\n",
        "from  to  cost  type\n5  6  1  fiber\n6  7  2  x\n",
        "  from    to    cost  type\n     5     6    1.00  a\n     6     7     2    b\n",
        "name  from  to  cost\nab       5   6     1\ncd       6   7     2\n"}) {
    ExpectReadOnlyWithSpaceDelimiter(text, "1,5,6,1\n2,6,7,2\n");
  }
  for (const char* text : {"from to cost type\n5    6  1 submarine\n6 7 2 x\n",
                           "from to cost type\n5    6  1 submarine\n6 7 2 fiber\n",
                           "from to cost  type\n5    6  1 submarine\n6    7  2 submarine\n"}) {
    ExpectReadOnlyWithSpaceDelimiter(text, "1,5,6,1\n2,6,7,2\n");
  }
}

TEST(AmbiguousRowsTest, RefusesFieldsBetweenSpacesThatAreNotUnderTheirTitles) {
  for (const char* text :
       {" from  to  fiber count  cost  length             updated\n"
        "   10  11           48   4.5    70.2 2024-01-05 10:00:00\n",
        "\"from\" \"to\" \"cost\" \"comment\" \"year\"\n\"1\" 101 201 4.5  2019\n",
        "from to cost comment year\n1 10001 201 4.5  20190101\n",
        "\"from\" \"to\" \"cost\"\n\"1\" 101  4.5\n",
        "from  to          note    cost\n"
        "Aue   Bonn        aerial  73  \n"
        "Bonn  Bad Honnef          15  \n"}) {
    EXPECT_THAT(ConvertCsv(text), IsErrorWith("--delimiter space")) << text;
  }
  for (const char* text : {"from  to    note    cost\nAue   K\u00f6ln  aerial     1\n",
                           "from   to   note  cost\n   Aue K\u00f6ln aerial     1\n",
                           "# from to note cost\nAue K\u00f6ln \"a \"\"b\"\"  c\" 1\r\n"}) {
    ExpectReadOnlyWithSpaceDelimiter(text, "1,Aue,K\u00f6ln,1\n");
  }
  EXPECT_EQ(ConvertCsv("\"from\" \"to\" \"cable type\" \"cost\"\n5 6 \"\" 1\n6 7 \"a  b\" 2\n"),
            "1,5,6,1\n2,6,7,2\n");
  EXPECT_EQ(ConvertCsv("from to note cost\n5   6    a 1\n", {.layout = {"", ' '}}), "1,5,6,1\n");
}

TEST(AmbiguousRowsTest, ReadsATrailingDelimiterIfAShiftWouldMakeAFractionASite) {
  for (const char* text :
       {"from;to;cost;length\n5;6;4.5;7.2;\n6;7;3;9.1;\n",
        "\"id\";\"from\";\"to\";\"cost\";\"km\"\n\"1\";\"5\";\"6\";\"4.5\";\"7\";\n"
        "\"2\";\"6\";\"7\";\"3\";\"9\";\n"}) {
    EXPECT_EQ(ConvertCsv(text), "1,5,6,4.5\n2,6,7,3\n") << text;
  }
}

TEST(AmbiguousRowsTest, RefusesARowNameThatATitleOfTwoWordsHides) {
  for (const char* text :
       {"   source  target  weight cable type\n0      11      21     5.5      fiber\n",
        "    link id  from  to  cost\n10        7    11  21     5\n",
        "  from to cost km\n1   11 21       5\n"}) {
    EXPECT_THAT(ConvertCsv(text), IsErrorWith("line 1", "row name")) << text;
    EXPECT_THAT(ConvertCsv(text, {.layout = {"", ' '}}), IsErrorWith("row name")) << text;
  }
  for (const char* text : {"  from  to  cost  type\n123456  21     5 fiber\n",
                           "  from  to  cost  type\n  123456 21 5 fiber\n",
                           "row from to cost \"cable type\"\n0 123456 21 5 fiber\n"}) {
    ExpectReadOnlyWithSpaceDelimiter(text, "1,123456,21,5\n");
  }
  EXPECT_EQ(ConvertCsv("        from to cost\n123456 21 5\n"), "1,123456,21,5\n");
}

TEST(AmbiguousRowsTest, RefusesAnyValidRowAboveTheHeader) {
  for (const char* text :
       {"Aue;Bonn;73;\nfrom;to;cost\n", "Aue;Bonn;73\nfrom;to;cost;note\n",
        "1.0;2.0;3,5;\nfrom;to;cost\n", "Aue;Bonn;\u22127\nfrom;to;cost\n",
        "delete;1.0;;;\nop;id;from;to;cost\n", "Aue;Bonn;73;new\nfrom;to;cost\n"}) {
    EXPECT_THAT(ConvertCsv(text), IsErrorWith("the header follows the row")) << text;
  }
  for (const std::string title : {"Links;2027", "Exported;by;2027-01-08", "Links from A to B"})
    EXPECT_EQ(ConvertCsv(title + "\nfrom;to;cost\n5;6;1\n"), "1,5,6,1\n") << title;
}

TEST(AmbiguousRowsTest, ChoosesTheDelimiterThatFitsTheMappedColumns) {
  CsvOptions options = MakeConstantCostOptions();
  options.layout = {"site_a=1,site_b=2", {}, /*has_header=*/false};
  for (const auto& [text, expected] :
       {std::pair("5 6 {'weight': 3, 'capacity': 10}\n", "1,5,6,1\n"),
        {"Aue Hof {'weight': 3, 'capacity': 10}\n", "1,Aue,Hof,1\n"},
        {"Aue;Hof;1,5;2,5\n", "1,Aue,Hof,1\n"},
        {"Bad Aue am See, DE\tHof, DE\n", "1,\"Bad Aue am See, DE\",\"Hof, DE\",1\n"},
        {"Aue, DE\tHof, DE\n", "1,\"Aue, DE\",\"Hof, DE\",1\n"},
        {"5, 6\n", "1,5,6,1\n"},
        {"Old Mill,New Town\n", "1,Old Mill,New Town,1\n"},
        {"Old Mill\tNew Town\n", "1,Old Mill,New Town,1\n"},
        {"Am Old Mill,Hof\nHof,Aue\n", "1,Am Old Mill,Hof,1\n2,Hof,Aue,1\n"}}) {
    EXPECT_EQ(ConvertCsv(text, options), expected) << text;
  }
}

TEST(AmbiguousRowsTest, NeverChoosesBetweenTwoValidDelimiters) {
  CsvOptions options = MakeConstantCostOptions();
  options.layout = {"site_a=1,site_b=2", {}, /*has_header=*/false};
  for (const char* text : {"Aue Hof aerial, old\n", "5 6 3,5\n", "5,6,a;b\n", "Aue,Hof,a|b\n",
                           "R1|eth0,R2|eth1\n", "(0, 0) (0, 1)\n", "Aue, Sax, DE;Hof\n",
                           "1 2 Main St, north\n2 3 Elm, south\n", "1,2,a;b\n2,3,x,y;z\n"}) {
    EXPECT_THAT(ConvertCsv(text, options), IsErrorWith("--delimiter")) << text;
  }
  for (const auto& [text, delimiter, expected] : {std::tuple("5 6 3,5\n", ' ', "1,5,6,1\n"),
                                                  {"5,6,a;b\n", ',', "1,5,6,1\n"},
                                                  {"Aue,Hof,a|b\n", ',', "1,Aue,Hof,1\n"}}) {
    CsvOptions explicit_options = options;
    explicit_options.layout.delimiter = delimiter;
    EXPECT_EQ(ConvertCsv(text, explicit_options), expected) << text;
  }
  // A damaged row does not select the space.
  EXPECT_THAT(ConvertCsv("Old Mill,New Town\nOld Hof,New Aue,x\n", options), IsErrorWith("line 2"));
  options = {.layout = {"site_a=2,site_b=3,cost=4", {}, /*has_header=*/false}};
  EXPECT_EQ(ConvertCsv("{1,2,3,4,5}\tAue\tHof\t50\n", options), "1,Aue,Hof,50\n");
  EXPECT_THAT(ConvertCsv("1,2,3,4,5\tAue\tHof\t50\n", options), IsErrorWith("pass --delimiter"));
}

TEST(AmbiguousRowsTest, StoresALinkOnlyIfItsFlagIsKnownToMeanPresent) {
  const auto convert_flags = [](std::string_view title, std::string_view first,
                                std::string_view second) {
    return ConvertCsv(fmt::format("from;to;cost;{}\n5;6;1;{}\n6;7;2;{}\n", title, first, second));
  };
  for (const auto& [title, present, absent] : {std::tuple("deleted", "0", "-1"),
                                               {"deleted", "", "*"},
                                               {"deleted", "FALSCH", "WAHR"},
                                               {"deleted_at", "0000-00-00 00:00:00", "2026-05-01"},
                                               {"is_deleted", "0.00", "-1.0"},
                                               {"active", "WAHR", "FALSCH"},
                                               {"active", "VRAI", "FAUX"},
                                               {"active", "1,00", "0,00"},
                                               {"active", "1.0e+00", "0.0e+01"},
                                               {"active", "-1", "nej"},
                                               {"active_flag", "Y", "N"},
                                               {"enabled", "x", "-"},
                                               {"enabled", "x", ""}}) {
    EXPECT_THAT(convert_flags(title, present, absent), IsErrorWith("would be stored")) << absent;
    EXPECT_THAT(convert_flags(title, absent, present), IsErrorWith("would be stored")) << absent;
    EXPECT_EQ(convert_flags(title, present, present), "1,5,6,1\n2,6,7,2\n") << present;
  }
  EXPECT_EQ(convert_flags("active", "", ""), "1,5,6,1\n2,6,7,2\n");
  EXPECT_THAT(ConvertCsv("from,to,cost,active\n5,6,1,yes\n6,7,2,5\n"),
              IsErrorWith("unquoted decimal comma"));
  const std::string updates = "op,id,from,to,cost,active\nput,1,5,6,1,true\nreprice,1,,,2,";
  EXPECT_EQ(ConvertCsv(updates + "\n"), "1,5,6,1\nreprice,1,,,2\n");
  EXPECT_THAT(ConvertCsv(updates + "false\n"), IsErrorWith("would be stored"));
}

TEST(AmbiguousRowsTest, ChecksUnitsAndReverseCostsUnderAnyTitleOfTheCost) {
  const auto convert_table = [](std::string_view titles) {
    return ConvertCsv(fmt::format("from;to;{}\n5;6;3;9;1\n6;7;4;2;1\n", titles),
                      {.layout = {fmt::format("cost={}", titles.substr(0, titles.find(';')))}});
  };
  for (const char* titles :
       {"weight;cost_currency;x", "weight;Price currency;x", "weight;cost_unit;x", "cost;ccy;x",
        "cost;Unit of measure;x", "cost;currency_code;x", "cost;unit;x"}) {
    EXPECT_THAT(convert_table(titles), IsErrorWith("one unit")) << titles;
  }
  EXPECT_THAT(convert_table("weight;reverse_cost;x"), IsErrorWith("less than the cost"));
  for (const char* titles :
       {"cost;business_unit;x", "cost;rent_currency;rent", "cost;weight_unit;weight",
        "cost;community;x", "cost;unit_name;x", "cost;unit_id;x"}) {
    EXPECT_EQ(convert_table(titles), "1,5,6,3\n2,6,7,4\n") << titles;
  }
}

TEST(AmbiguousRowsTest, TitleWithASymbolDisplacesNoOtherColumn) {
  const auto convert_table = [](std::string_view titles) {
    return ConvertCsv(fmt::format("from,to,{}\n5,6,100,3\n", titles));
  };
  for (const char* titles : {"Cost \u20ac,x", "cost,cost \u20ac", "cost,cost %", "[Cost],weight"}) {
    EXPECT_EQ(convert_table(titles), "1,5,6,100\n") << titles;
  }
  for (const char* titles :
       {"Cost \u20ac,Weight", "Cost $,Weight", "Cost \u00a3,Cost (%)", "Cost \u20ac,Cost $",
        "weight,+/- cost", "weight,cost %", "weight,\u2206 cost", "weight,\u00b1 cost"}) {
    EXPECT_THAT(convert_table(titles), IsErrorWith("both name cost")) << titles;
  }
}

TEST(AmbiguousRowsTest, RefusesARowThatIsCommentedOut) {
  for (const std::string marker : {"# ", "#", "% ", "//", "-- ", "--"}) {
    const std::string text = "from,to,cost\nAue,Hof,5\n" + marker + "Hof,Ulm,9\n";
    EXPECT_THAT(ConvertCsv(text), IsErrorWith("line 3 seems to be commented out")) << marker;
    EXPECT_THAT(ConvertCsv(text, {}, SiteNameCollector(/*has_literal_names=*/true)),
                testing::EndsWith("Hof,Ulm,9\n"));
    for (const std::string& rows :
         {"0,5,6,1\n" + marker + "1,6,7,1\n", marker + "0,5,6,1\n1,6,7,1\n"})
      EXPECT_THAT(ConvertCsv(",from,to,cost\n" + rows), IsErrorWith("commented out")) << rows;
  }
  EXPECT_EQ(ConvertCsv("from,to,cost\n#12,#Hof,5\n\"# A\",B,1\n"), "1,#12,#Hof,5\n2,# A,B,1\n");
  EXPECT_EQ(ConvertCsv("color,from,to,cost\n#f00,5,6,1\n,6,7,1\n"), "1,5,6,1\n2,6,7,1\n");
  EXPECT_THAT(ConvertCsv("from,to,cost\nAue,Hof,1\n#53111,Hof,2\n10115,Hof,3\n"),
              IsErrorWith("line 3 seems to be commented out"));
  EXPECT_EQ(ConvertCsv("from,to,cost\nAue,Hof,1\n#12,Hof,2\n"), "1,Aue,Hof,1\n2,#12,Hof,2\n");
  const std::string table = "region,from,to,cost\nWest,5,6,1\n";
  for (const char* row : {"#N/A,6,7,1\n", "#REF!,6,7,1\n", "#12,6,7,1\n"})
    EXPECT_EQ(ConvertCsv(table + row), "1,5,6,1\n2,6,7,1\n") << row;
  for (const char* row : {"#East,6,7,1\n", "#NA,6,7,1\n", "#,6,7,1\n", "# do not use!,6,7,1\n"})
    EXPECT_THAT(ConvertCsv(table + row), IsErrorWith("commented out")) << row;
}

TEST(AmbiguousRowsTest, RefusesQuotesThatHideARow) {
  for (const char* text : {"from\tto\tcost\tnote\n5\t6\t1\t\"\n6\t7\t1\t\"\n",
                           "from,to,cost,note\nA,B,1,\"old\nB,C,1,\nC,D,1,duct 4\"\n",
                           "note,from,to,cost\n\",5,6,1\n\",6,7,1\n",
                           "op,id,cost,note\nreprice,1,1,\"\ndelete,2\nreprice,3,1,\"\n"}) {
    EXPECT_THAT(ConvertCsv(text), IsErrorWith("continues on line 3")) << text;
    EXPECT_THAT(ConvertCsv(text, {.ignores_extra_columns = true}), testing::EndsWith(",1\n"));
  }
  for (const char* text : {"from,to,cost,note\n5,6,1,\"north, then\neast, left, 200\n\"\n",
                           "note,from,to,cost\n\"first\nsecond\",5,6,1\n"}) {
    EXPECT_EQ(ConvertCsv(text), "1,5,6,1\n") << text;
  }
}

TEST(AmbiguousRowsTest, NeverStoresAnotherHeaderAsALink) {
  for (const std::string header : {"from,to", "To,From", "Source,Target", "site a,site b"}) {
    EXPECT_THAT(
        ConvertCsv("From,To\nAue,Hof\n" + header + "\nHof,Ulm\n", MakeConstantCostOptions()),
        IsErrorWith("line 3", "another header"));
  }
  EXPECT_EQ(ConvertCsv("from,to\nsource,Hof\nHof,target\n", MakeConstantCostOptions()),
            "1,source,Hof,1\n2,Hof,target,1\n");
  EXPECT_EQ(ConvertCsv("from,to,cost\nsource,target,1\nFROM,TO,COST\n"), "1,source,target,1\n");
}

TEST(AmbiguousRowsTest, ReadsConcatenatedAndSpaceDelimitedFiles) {
  for (const char* text :
       {"\ufeff\"from\",\"to\",\"cost\"\n5,6,1.5\n\ufeff\"from\",\"to\",\"cost\"\n6,7,3\n",
        "from to cost\n5 6 1.5\n6  7 3\n", "Backbone\n# from to cost\n5 6 1,5\n6\t7 3\n",
        " from  to  cost\n----- --- -----\n    5   6   1.5\n    6   7     3\n"}) {
    EXPECT_EQ(ConvertCsv(text), "1,5,6,1.5\n2,6,7,3\n") << text;
  }
  EXPECT_THAT(ConvertCsv("# Links from A to B\n5 6 1\n"), IsErrorWith("--no-header"));
  EXPECT_THAT(ConvertCsv("from to weight (km)\n5 6 1 250\n"), IsErrorWith("--delimiter space"));
}

TEST(AmbiguousRowsTest, DetectsNoSpaceDelimiterInsideTitles) {
  for (const char* delimiter : {"\t", ", ", "; ", " | ", "  ", " "}) {
    const std::string text =
        fmt::format("From site{0}To site{0}Cost\nPOP Bonn{0}KVz 12{0}5\n", delimiter);
    if (std::string_view(delimiter).find_first_not_of(' ') == text.npos) {
      EXPECT_THAT(ConvertCsv(text), IsErrorWith("part of another title")) << text;
      continue;
    }
    EXPECT_THAT(ConvertCsv(text), IsErrorWith("expected a header", "--columns")) << text;
    EXPECT_EQ(ConvertCsv(text, {.layout = {"site_a=From site,site_b=To site"}}),
              "1,POP Bonn,KVz 12,5\n");
  }
  for (const char* text : {"From POP\tTo cabinet\tCost\nPOP Bonn\tKVz 12\t5\n",
                           "From To Cost EUR\n5 6 12 500\n", "From To Cost \u20ac\n5 6 12 500\n"}) {
    EXPECT_THAT(ConvertCsv(text), IsErrorWith("--delimiter")) << text;
  }
  ExpectReadOnlyWithSpaceDelimiter("from to cost km\t\n5 6 12 500\n", "1,5,6,12\n");
}

TEST(AmbiguousRowsTest, RefusesASecondWordInTheColumnOfAnEmptyCell) {
  for (const char* text : {"from     to       duct   cost\nBonn     Bad Honnef        125\n",
                           "cost from     to       duct\n125  Bonn     Bad Honnef\n",
                           "from  to  note  cost\nBonn  Bad Ems    125\n",
                           "from  to  note  cost\nBonn  St Peter    12\n",
                           "from  to  note  cost\nBonn  KVz 12    125\n",
                           "from  to  cost  fibres\nBonn  KVz 12  125\n"}) {
    EXPECT_THAT(ConvertCsv(text), IsErrorWith("--delimiter space")) << text;
  }
  for (const char* text : {"from     to       duct   cost\n12345678 567      new    4\n",
                           "    from  to  cost  year\n12345678 567     4  2020\n"}) {
    ExpectReadOnlyWithSpaceDelimiter(text, "1,12345678,567,4\n");
  }
}

TEST(AmbiguousRowsTest, TrailingPaddingIsNoEmptyField) {
  for (const char* text :
       {"from  to  cost  fibres\n----  --  ----  ------\n5     6   1     48    \n"
        "6     7   2     96    \n",
        "from  to  cost  built\n5     6   1     2020 \n6     7   2     2021 \n",
        "from to cost fibres\n5    6  1    48    \n6    7  2    96    \n",
        "from to cost fibres \n5 6 1 48 \n6 7 2 96 \n"}) {
    ExpectReadOnlyWithoutRowNames(text, "1,5,6,1\n2,6,7,2\n", MakeSpaceOptions());
  }
  for (const char* text : {"from to cost note\n1 10001 2001 4500 \n",
                           "source  target  weight note\n0      11      21     5.5     \n"}) {
    EXPECT_THAT(ConvertCsv(text, MakeSpaceOptions()), IsErrorWith("row name")) << text;
  }
  EXPECT_EQ(ConvertCsv("from to cost\n5    6  1   \n6    7  2   \n"), "1,5,6,1\n2,6,7,2\n");
}

TEST(AmbiguousRowsTest, RefusesRowNamesUnderAPaddedHeader) {
  for (const CsvOptions& options : {CsvOptions(), CsvOptions{.layout = {"", ' '}}}) {
    for (const char* text : {"\"from\" \"to\" \"cost\" \"note\" \n\"1\" 11 21 5.5 \n",
                             "from to cost note \n1 11 21 5.5 \n",
                             "from  to    cost  note \n0     11    21    5.5        \n",
                             "from  to    cost  note\n0     11    21    5.5        \n",
                             "from  to    cost  note       \n0     11    21    5.5        \n"}) {
      EXPECT_THAT(ConvertCsv(text, options), IsErrorWith("row name")) << text;
    }
  }
  ExpectReadOnlyWithSpaceDelimiter("from to cost fibres \n5 6 1 48\n", "1,5,6,1\n");
}

TEST(AmbiguousRowsTest, GroupedIdsThatEqualANameMarkerGetTheRemedyForIds) {
  EXPECT_THAT(ConvertCsv(std::string(kGraphCsvHeader) + "1,785,12,6\n2,\"1 785\",\"1 234\",5\n"),
              IsErrorWith("--no-site-names"));
}

TEST(AmbiguousRowsTest, RefusesFinalRowsOfAggregates) {
  const std::string table = "From;To;Cost\nAue;Hof;3\n";
  for (const char* rows : {"Total:;2;7\n", "Total;2;7\nAverage;2;3,5\n"})
    EXPECT_THAT(ConvertCsv(table + rows), IsErrorWith("line 3", "remove a row of totals"));
  EXPECT_EQ(ConvertCsv(table + "Total;Ulm;4\nSum;Ulm;5\nUlm;Hof;6\n"),
            "1,Aue,Hof,3\n2,Total,Ulm,4\n3,Sum,Ulm,5\n4,Ulm,Hof,6\n");
}

TEST(AmbiguousRowsTest, QuotesAroundGroupedIdsAreNoNameMarker) {
  for (const auto& [rows, expected] :
       {std::pair("\"1,007\",\"1,785\",\"1,234\",5\n\"1,008\",785,\"1,234\",6\n",
                  "1007,1785,1234,5\n1008,785,1234,6\n"),
        {"\"1,007\",\"1,785\",\"1,234\",5\n", "1007,1785,1234,5\n"},
        {"\"7\",\"1,785\",\"1,234\",\"5\"\n\"8\",\"785\",\"1,234\",\"6\"\n",
         "7,1785,1234,5\n8,785,1234,6\n"}}) {
    EXPECT_EQ(ConvertCsv(std::string(kGraphCsvHeader) + rows, {DecimalSeparator::kPoint}),
              expected);
  }
}

TEST(AmbiguousRowsTest, MissingValueMarkerInAFlagColumnCountsAsEmpty) {
  for (const char* marker : {"NA", "NULL", "\\N"}) {
    EXPECT_EQ(ConvertCsv(fmt::format("from,to,cost,active\n5,6,1,{0}\n6,7,2,{0}\n", marker)),
              "1,5,6,1\n2,6,7,2\n");
    EXPECT_THAT(ConvertCsv(fmt::format("from,to,cost,active\n5,6,1,{}\n6,7,2,x\n", marker)),
                IsErrorWith("would be stored"));
    EXPECT_EQ(ConvertCsv(fmt::format("op,id,from,to,cost,active\nput,1,5,6,1,t\nreprice,1,,,2,{}\n",
                                     marker)),
              "1,5,6,1\nreprice,1,,,2\n");
  }
}

TEST(AmbiguousRowsTest, LabelOfASpreadsheetIsNoSite) {
  const std::string table = "From;To;Cost\nAue;Hof;3\n";
  EXPECT_THAT(ConvertCsv(table + "(Leer);Ulm;4\n"), IsErrorWith("missing"));
  for (const char* row : {"Total;2 links;7\n", "Total;2;7\n;;\n"}) {
    EXPECT_THAT(ConvertCsv(table + row), IsErrorWith("remove a row of totals"));
    EXPECT_THAT(ConvertCsv(table + row, {}, SiteNameCollector(/*has_literal_names=*/true)),
                testing::EndsWith(",7\n"));
  }
  EXPECT_EQ(ConvertCsv(table + "Total;Leer;4\nTotal;Ulm;5\n"),
            "1,Aue,Hof,3\n2,Total,Leer,4\n3,Total,Ulm,5\n");
}

TEST(AmbiguousRowsTest, OnlyCostsCountAsGroupedForTheKeyOfAJob) {
  for (const DecimalSeparator separator : {DecimalSeparator::kPoint, DecimalSeparator::kComma}) {
    RowSummary summary;
    CsvReader("id;from;to;cost\n1;1.000;2;4\n", {separator}).SkipRows(1, summary);
    EXPECT_FALSE(summary.has_thousands_separators);
  }
}

}  // namespace
}  // namespace spantree
