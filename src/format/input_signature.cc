#include "format/input_signature.h"

#include <array>

#include "graph/check.h"

namespace spantree {
namespace {

using std::string_view_literals::operator""sv;

struct ForeignFormat {
  std::array<std::string_view, 3> signatures;  // Without white space.
  std::string_view description;
};

constexpr auto kForeignFormats = std::to_array<ForeignFormat>({
    {{"\xff\xfe\0\0"sv, "\0\0\xfe\xff"sv}, "UTF-32 text; pass --encoding utf-32 (HTTP: encoding)"},
    {{"\xff\xfe", "\xfe\xff"}, "UTF-16 text; pass --encoding utf-16 (HTTP: encoding)"},
    {{"\u00ef\u00bb\u00bf"},
     "UTF-8 text that was decoded as another encoding; read the original without --encoding"},
    {{"\x1f\x8b"}, "gzip data; decompress it"},
    {{"\x28\xb5\x2f\xfd"}, "Zstandard data; decompress it, for example in a pipe from zstdcat"},
    {{"\xfd\x37zXZ"}, "xz data; decompress it, for example in a pipe from xzcat"},
    {{"BZh9"}, "bzip2 data; decompress it, for example in a pipe from bzcat"},
    {{"PK\x03\x04"}, "a ZIP archive or spreadsheet; extract it, or save it as CSV UTF-8"},
    {{"\xd0\xcf\x11\xe0"}, "an .xls spreadsheet; save it as CSV UTF-8"},
    {{"PAR1\x15"}, "a Parquet file; convert it to CSV"},
    {{"%%MatrixMarket"}, "a Matrix Market file; convert its entries to CSV"},
    {{"<?xml", "<graphml", "<gexf"}, "XML, such as GraphML; convert its links to CSV"},
    {{"{\"", "[{", "[[\""}, "JSON or GeoJSON; convert its links to CSV"},
});

}  // namespace

void CheckCsvSignature(std::string_view text) {
  std::string start(text.substr(0, 128));
  std::erase_if(start, [](char byte) { return byte == ' ' || (byte >= '\t' && byte <= '\r'); });
  for (const auto& [signatures, description] : kForeignFormats) {
    for (const std::string_view signature : signatures) {
      if (signature.empty() || !start.starts_with(signature)) continue;
      throw InputError(fmt::format("the input is {}", description));
    }
  }
  if (start.find('\0') == start.npos) return;
  throw InputError(
      "the input has NUL bytes; if it is UTF-16 text, pass --encoding utf-16le or utf-16be (HTTP: "
      "encoding); if it is a tar archive or another binary format, extract or convert it to CSV");
}

}  // namespace spantree
