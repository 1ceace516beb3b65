#include "format/units.h"

#include <boost/algorithm/string/case_conv.hpp>
#include <cctype>

#include "format/fields.h"
#include "format/unicode_text.h"

namespace spantree {
namespace {

// A code of ISO 4217 or RMB, in one letter case: "Bob" and "Top" are words.
bool IsCurrencyCode(std::string_view value) {
  constexpr std::string_view kCodes =
      "AED AFN ALL AMD ANG AOA ARS AUD AWG AZN BAM BBD BDT BGN BHD BIF BMD BND BOB BRL BSD BTN "
      "BWP BYN BZD CAD CDF CHF CLP CNY COP CRC CUC CUP CVE CZK DJF DKK DOP DZD EGP ERN ETB EUR "
      "FJD FKP GBP GEL GHS GIP GMD GNF GTQ GYD HKD HNL HRK HTG HUF IDR ILS INR IQD IRR ISK JMD "
      "JOD JPY KES KGS KHR KMF KPW KRW KWD KYD KZT LAK LBP LKR LRD LSL LYD MAD MDL MGA MKD MMK "
      "MNT MOP MRU MUR MVR MWK MXN MYR MZN NAD NGN NIO NOK NPR NZD OMR PAB PEN PGK PHP PKR PLN "
      "PYG QAR RMB RON RSD RUB RWF SAR SBD SCR SDG SEK SGD SHP SLE SLL SOS SRD SSP STN SVC SYP "
      "SZL THB TJS TMT TND TOP TRY TTD TWD TZS UAH UGX USD UYU UZS VED VES VND VUV WST XAF XCD "
      "XCG XOF XPF YER ZAR ZMW ZWG ZWL ";
  if (value.size() != 3) return false;
  std::string code(value);
  if (std::ranges::all_of(code, [](unsigned char byte) { return std::islower(byte) != 0; }))
    boost::to_upper(code);
  return kCodes.find(code + ' ') != kCodes.npos;
}

}  // namespace

bool IsCurrency(std::string_view value) {
  const bool has_scale = value.find_first_of("kKmMT") == 0;
  return IsCurrencyCode(value) || (has_scale && IsCurrencyCode(value.substr(1))) ||
         (value.size() <= 4 && HasCurrencySign(value)) ||
         IsAnyWord(value, {"eur", "usd", "gbp", "chf", "kr", "z\u0142", "k\u010d", "lei"});
}

bool IsKnownUnit(std::string_view value) {
  return IsAnyWord(value, {"m", "km", "cm", "mm", "mi", "nmi", "ft", "yd", "feet", "s", "ms", "ns",
                           "\u00b5s", "\u03bcs", "sec", "min", "h"}) ||
         IsCurrency(value) ||
         IsAnyWord(value.substr(0, value.find_last_not_of("sS") + 1),
                   {"meter", "metre",       "kilometer",   "kilometre", "mile",   "foot",
                    "yard",  "microsecond", "millisecond", "second",    "minute", "hour",
                    "day",   "euro",        "dollar",      "pound",     "cent",   "franc",
                    "yen",   "yuan",        "rupee",       "forint",    "zloty"});
}

}  // namespace spantree
