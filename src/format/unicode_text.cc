#include "format/unicode_text.h"

#include <fmt/format.h>
#include <utf8proc.h>

#include <array>
#include <boost/nowide/utf/convert.hpp>
#include <vector>

namespace spantree {
namespace {

// Cyrillic, then Greek letters, and the Latin letters with the same glyphs.
constexpr std::u32string_view kHomoglyphs =
    U"\u0410\u0412\u0421\u0415\u041d\u0406\u0408\u041a\u041c\u041e\u0420\u0405\u0422\u0425"
    U"\u0430\u0441\u0435\u0456\u0458\u043e\u0440\u0455\u0445\u0443"
    U"\u0391\u0392\u0395\u0397\u0399\u039a\u039c\u039d\u039f\u03a1\u03a4\u03a7\u03a5\u0396\u03bf";
constexpr std::u32string_view kLatinLetters = U"ABCEHIJKMOPSTXaceijopsxyABEHIKMNOPTXYZo";
static_assert(kHomoglyphs.size() == kLatinLetters.size());

// True for UTF-8 with only ASCII and U+00C0 to U+00FF. These characters are visible and have no
// other form, so such a text needs no table lookups.
bool IsAsciiOrLatin1Letters(std::string_view text) {
  for (size_t index = 0; index < text.size(); ++index) {
    if ((text[index] & 0x80) == 0) continue;
    if (text[index] != '\xc3') return false;
    ++index;
    if (index == text.size() || (text[index] & 0xc0) != 0x80) return false;
  }
  return true;
}

// Replaces invalid sequences by U+FFFD.
template <class Output, class Input>
std::basic_string<Output> ConvertText(const Input& text) {
  return boost::nowide::utf::convert_string<Output>(text.data(), text.data() + text.size());
}

// utf8proc_map would order combining marks by an exchange sort, which takes quadratic time.
std::string NormalizeText(std::string_view text, int extra_options) {
  if (IsAscii(text) || !IsUtf8(text)) return std::string(text);
  const auto options =
      static_cast<utf8proc_option_t>(extra_options | UTF8PROC_STABLE | UTF8PROC_COMPOSE);
  std::vector<utf8proc_int32_t> characters;
  for (const char32_t character : ConvertText<char32_t>(text)) {
    std::array<utf8proc_int32_t, 18> parts;  // The longest decomposition is that of U+FDFA.
    const utf8proc_ssize_t part_count =
        utf8proc_decompose_char(character, parts.data(), parts.size(), options, nullptr);
    if (part_count < 0 || part_count > std::ssize(parts)) return std::string(text);
    characters.insert(characters.end(), parts.begin(), parts.begin() + part_count);
  }
  const auto get_class = [](utf8proc_int32_t character) {
    return utf8proc_get_property(character)->combining_class;
  };
  for (auto start = characters.begin(); start != characters.end();) {
    const auto end = std::ranges::find(start + 1, characters.end(), 0, get_class);
    if (end - start > 1) std::ranges::stable_sort(start, end, {}, get_class);
    start = end;
  }
  characters.resize(utf8proc_normalize_utf32(characters.data(), std::ssize(characters), options));
  return ConvertText<char>(characters);
}

bool IsWhiteSpace(char32_t character) {
  constexpr char32_t kBlankBraillePattern = 0x2800;
  const utf8proc_category_t category = utf8proc_category(character);
  return category == UTF8PROC_CATEGORY_ZS || category == UTF8PROC_CATEGORY_ZL ||
         category == UTF8PROC_CATEGORY_ZP || character == kBlankBraillePattern;
}

bool IsInvisible(char32_t character) {
  const utf8proc_property_t& property = *utf8proc_get_property(character);
  return property.ignorable != 0 || property.category == UTF8PROC_CATEGORY_CC ||
         property.category == UTF8PROC_CATEGORY_CF;
}

// Zero-width joiners, variation selectors, and the tags of flag emoji.
bool IsGlyphModifier(char32_t character) {
  return character == 0x200c || character == 0x200d || character >= 0xe0020 ||
         utf8proc_category(character) == UTF8PROC_CATEGORY_MN;
}

}  // namespace

bool IsUtf8(std::string_view text) {
  return IsAsciiOrLatin1Letters(text) || ConvertText<char>(text) == text;
}

std::optional<std::string> FindInvisibleCharacter(std::string_view text) {
  if (IsAsciiOrLatin1Letters(text)) return std::nullopt;
  constexpr char32_t kFirstArabicCharacter = 0x600;
  char32_t previous = 0;
  for (const char32_t character : ConvertText<char32_t>(text)) {
    const bool is_exempt =
        character == ' ' || (previous >= kFirstArabicCharacter && IsGlyphModifier(character));
    if (!is_exempt && (IsWhiteSpace(character) || IsInvisible(character) || character == 0xfffd)) {
      return fmt::format("U+{:04X}", uint32_t{character});
    }
    previous = character;
  }
  return std::nullopt;
}

std::string DescribeFirstDifference(std::string_view text, std::string_view other) {
  const std::u32string characters = ConvertText<char32_t>(text);
  const auto position = std::ranges::mismatch(characters, ConvertText<char32_t>(other)).in1;
  return position == characters.end() ? "no character"
                                      : fmt::format("U+{:04X}", uint32_t{*position});
}

std::string ConvertToNfc(std::string_view text) {
  // NFC changes no text that is entirely below U+0300.
  const bool is_composed =
      std::ranges::all_of(text, [](unsigned char byte) { return byte < 0xcc; });
  return is_composed ? std::string(text) : NormalizeText(text, 0);
}

std::string FoldLookAlikes(std::string_view text) {
  const bool has_extra_space =
      text.starts_with(' ') || text.ends_with(' ') || text.find("  ") != text.npos;
  if (IsAsciiOrLatin1Letters(text) ? !has_extra_space : !IsUtf8(text)) return std::string(text);
  std::u32string folded;
  for (const char32_t character : ConvertText<char32_t>(
           NormalizeText(text, UTF8PROC_COMPAT | UTF8PROC_IGNORE | UTF8PROC_LUMP))) {
    if (IsWhiteSpace(character)) {
      if (!folded.empty() && folded.back() != ' ') folded += ' ';
    } else if (character >= U'\u201c' && character <= U'\u201f') {
      folded += '"';
    } else {
      const size_t index = character < 0x80 ? kHomoglyphs.npos : kHomoglyphs.find(character);
      folded += index == kHomoglyphs.npos ? character : kLatinLetters[index];
    }
  }
  if (folded.ends_with(' ')) folded.pop_back();
  return ConvertText<char>(folded);
}

std::string RemovePunctuationAndCurrencySigns(std::string_view text) {
  if (!IsUtf8(text)) return std::string(text);
  std::u32string characters = ConvertText<char32_t>(text);
  std::erase_if(characters, [](char32_t character) {
    return utf8proc_category_string(character)[0] == 'P' ||
           utf8proc_category(character) == UTF8PROC_CATEGORY_SC;
  });
  return ConvertText<char>(characters);
}

bool HasSymbol(std::string_view text) {
  return std::ranges::any_of(ConvertText<char32_t>(text), [](char32_t character) {
    return character == '%' || utf8proc_category_string(character)[0] == 'S';
  });
}

}  // namespace spantree
