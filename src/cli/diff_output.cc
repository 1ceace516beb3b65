#include "cli/diff_output.h"

#include <boost/json/serialize.hpp>

#include "cli/change_text.h"
#include "format/json_responses.h"
#include "format/site_fields.h"

namespace spantree {
namespace {

constexpr size_t kBufferBytes = 1 << 20;

std::string DescribeSide(const DiffSide& side) {
  return side.version ? fmt::format("version {}", *side.version) : side.path;
}

boost::json::object FormatTotals(const DiffSide& side) {
  return {{"total_cost", side.total_cost.ToString()}, {"link_count", side.link_count}};
}

boost::json::value FormatVersion(const DiffSide& side) {
  return side.version ? boost::json::value(side.version->value) : nullptr;
}

// Returns the elements of the JSON array `array`, to follow `previous_count` others.
std::string ExtractElements(std::string_view array, uint64_t previous_count,
                            const SiteNameTable& names) {
  const std::string_view elements = array.substr(1, array.size() - 2);
  return (previous_count > 0 && !elements.empty() ? "," : "") + InsertSiteNames(elements, names);
}

}  // namespace

void DiffPrinter::DeferredArray::AppendElements(std::string_view elements) {
  text_ += elements;
  if (text_.size() < kBufferBytes) return;
  if (!file_) file_.emplace("the changed links");
  file_->AppendBytes(text_);
  text_.clear();
}

void DiffPrinter::DeferredArray::PrintElements() const {
  std::string block;
  for (off_t offset = 0; file_ && offset < file_->byte_count(); offset += std::ssize(block)) {
    block.resize(std::min<size_t>(kBufferBytes, file_->byte_count() - offset));
    file_->ReadBytes(offset, std::as_writable_bytes(std::span(block)));
    WriteOutput(block);
  }
  WriteOutput(text_);
}

DiffPrinter::DiffPrinter(const SitesFileFlags& sites_file, bool is_json, bool omits_links)
    : is_json_(is_json), omits_links_(omits_links) {
  if (!sites_file.path.empty()) geojson_formatter_.emplace(sites_file);
}

void DiffPrinter::PrintHeader(const DiffSide& before, const DiffSide& after) {
  members_ = {{"from_version", FormatVersion(before)},
              {"version", FormatVersion(after)},
              {"before", FormatTotals(before)},
              {"after", FormatTotals(after)}};
  if (geojson_formatter_) return;
  if (is_json_) return WriteOutput(omits_links_ ? "{" : R"({"entered":[)");
  WriteOutput(fmt::format("old: {}\nnew: {}\ntotal_cost: {} -> {}\nlink_count: {} -> {}\n",
                          DescribeSide(before), DescribeSide(after), before.total_cost.ToString(),
                          after.total_cost.ToString(), before.link_count, after.link_count));
}

void DiffPrinter::PrintPart(const TreeDiffPart& part, const SiteNameTable& names) {
  if (geojson_formatter_) {
    std::string text;
    geojson_formatter_->AppendChange(part.GetKinds(), names, text);
    WriteOutput(text);
  } else if (!omits_links_) {
    is_json_ ? PrintJsonPart(part, names) : WriteOutput(FormatChangeLines(part.GetKinds(), names));
  }
  counts_.AddPart(part);
}

void DiffPrinter::PrintJsonPart(const TreeDiffPart& part, const SiteNameTable& names) {
  const auto [entered, left, repriced] = FormatChangeArrays(part.GetKinds());
  WriteOutput(ExtractElements(entered, counts_.entered_count, names));
  left_links_.AppendElements(ExtractElements(left, counts_.left_count, names));
  repriced_links_.AppendElements(ExtractElements(repriced, counts_.repriced_count, names));
}

void DiffPrinter::PrintEnd() {
  members_["entered_count"] = counts_.entered_count;
  members_["left_count"] = counts_.left_count;
  members_["repriced_count"] = counts_.repriced_count;
  if (geojson_formatter_) {
    std::string text;
    geojson_formatter_->FinishCollection(members_, text);
    return WriteOutput(text);
  }
  if (!is_json_) {
    return WriteOutput(fmt::format("links: {} entered, {} left, {} repriced\n",
                                   counts_.entered_count, counts_.left_count,
                                   counts_.repriced_count));
  }
  if (!omits_links_) {
    WriteOutput(R"(],"left":[)");
    left_links_.PrintElements();
    WriteOutput(R"(],"repriced":[)");
    repriced_links_.PrintElements();
    WriteOutput("],");
  }
  WriteOutput(serialize(members_).substr(1) + '\n');
}

}  // namespace spantree
