// The members, readers and writers of log_benchmark. Each writer prints one line of results.
#pragma once

#include "config.h"

namespace spantree::log_benchmark {

// `config` must outlive the service.
std::unique_ptr<Service> CreateService(Runtime& runtime, const Config& config);

}  // namespace spantree::log_benchmark
