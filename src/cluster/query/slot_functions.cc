// The functions that a SlotRequest can name.
#include <algorithm>
#include <array>

#include "cluster/query/link_details_query.h"
#include "cluster/query/link_selection_query.h"
#include "cluster/query/no_op_query.h"
#include "cluster/query/what_if_query.h"

namespace spantree {
namespace {

constexpr std::array kFunctions = {
    &kFindLinksFunction,    &kFindReplacementsFunction, &kFindNoOpsFunction,  &kSelectLinksFunction,
    &kReadLinkPageFunction, &kWhatIfFunction,           &kCountLinksFunction,
};

}  // namespace

uint32_t GetSlotFunctionIndex(const SlotFunction& function) {
  const size_t index = std::ranges::find(kFunctions, &function) - kFunctions.begin();
  SPANTREE_CHECK(index < kFunctions.size(), "the function is none of function_count={}", index);
  return index;
}

const SlotFunction& GetSlotFunction(uint32_t index) { return *kFunctions.at(index); }

}  // namespace spantree
