// The files and the report of `spantree recover`. docs/formats.md describes the files.
#pragma once

#include <filesystem>
#include <vector>

#include "wire/recovery.pb.h"

namespace spantree {

// Each returns one line.
std::string EncodeSummary(const wire::DirectorySummary& summary);
std::string EncodePlan(const wire::RecoveryPlan& plan);

// They throw InputError with `path` for a damaged file, and for one of another type or version.
std::vector<wire::DirectorySummary> ReadSummaryFile(const std::filesystem::path& path);
wire::RecoveryPlan ReadPlanFile(const std::filesystem::path& path);

// Tells the operator what `plan` keeps, loses and changes.
std::string DescribePlan(const wire::RecoveryPlan& plan);
// One line with that text, and with its conclusions for scripts.
std::string FormatPlanReportAsJson(const wire::RecoveryPlan& plan);

}  // namespace spantree
