"""Recognizes a cost title with a currency, by the rule of CSV files."""

import re
import unicodedata

# ISO 4217 and RMB.
CURRENCY_CODES = """
    AED AFN ALL AMD ANG AOA ARS AUD AWG AZN BAM BBD BDT BGN BHD BIF BMD BND BOB BRL BSD BTN BWP
    BYN BZD CAD CDF CHF CLP CNY COP CRC CUC CUP CVE CZK DJF DKK DOP DZD EGP ERN ETB EUR FJD FKP
    GBP GEL GHS GIP GMD GNF GTQ GYD HKD HNL HRK HTG HUF IDR ILS INR IQD IRR ISK JMD JOD JPY KES
    KGS KHR KMF KPW KRW KWD KYD KZT LAK LBP LKR LRD LSL LYD MAD MDL MGA MKD MMK MNT MOP MRU MUR
    MVR MWK MXN MYR MZN NAD NGN NIO NOK NPR NZD OMR PAB PEN PGK PHP PKR PLN PYG QAR RMB RON RSD
    RUB RWF SAR SBD SCR SDG SEK SGD SHP SLE SLL SOS SRD SSP STN SVC SYP SZL THB TJS TMT TND TOP
    TRY TTD TWD TZS UAH UGX USD UYU UZS VED VES VND VUV WST XAF XCD XCG XOF XPF YER ZAR ZMW ZWG
    ZWL
""".split()
_CODE_PATTERN = "|".join(CURRENCY_CODES)
_CURRENCY_PATTERN = (
    f"[kKmMT]?({_CODE_PATTERN}|{_CODE_PATTERN.lower()})"
    "|(?ai:eur|usd|gbp|chf|kr|z\u0142|k\u010d|lei|euros?|dollars?)"
)


def is_cost_with_currency(title: object) -> bool:
    """True for a title such as "Cost (EUR)" or "cost in USD"."""
    if not (match := re.fullmatch(r"(?ais)\s*costs?[ (\[/][ (\[/-]*(?:in )?(.*)", str(title))):
        return False
    unit = match[1].rstrip(" )]")
    if any(unicodedata.category(each) == "Sc" for each in unit):
        return len(unit.encode(errors="replace")) <= 4
    # These two are words, although also lowercase codes.
    return unit not in ("all", "top") and bool(re.fullmatch(_CURRENCY_PATTERN, unit))
