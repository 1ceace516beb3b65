// Compiles the out-of-line part of fmt, for which Debian has no static library. FMT_HEADER_ONLY
// would do so in every translation unit, at 6 s each, or 15 s with sanitizers.
#include <fmt/format-inl.h>

#include <locale>

// fmt/format.h only declares these templates.
namespace fmt::detail {

template dragonbox::decimal_fp<float> dragonbox::to_decimal<float>(float) noexcept;
template dragonbox::decimal_fp<double> dragonbox::to_decimal<double>(double) noexcept;
template thousands_sep_result<char> thousands_sep_impl<char>(locale_ref);
template char decimal_point_impl<char>(locale_ref);
template std::locale locale_ref::get<std::locale>() const;
#if FMT_VERSION >= 100000
template void vformat_to<char>(buffer<char>&, string_view, format_args, locale_ref);
#endif

}  // namespace fmt::detail
