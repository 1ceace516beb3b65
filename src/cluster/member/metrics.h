#pragma once

#include "wire/cluster.pb.h"

namespace spantree {

inline void AddMetric(google::protobuf::RepeatedPtrField<wire::Metric>& metrics, std::string name,
                      uint64_t value) {
  wire::Metric& metric = *metrics.Add();
  metric.set_name(std::move(name));
  metric.set_value(value);
}

}  // namespace spantree
