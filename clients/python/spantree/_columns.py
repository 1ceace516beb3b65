"""Reads a pandas column without widening its floats.

A float32 that is converted to a Python float gains digits as a cost, and appears exact as an id.
"""

import math
import sys
from array import array
from typing import Any

# The attributes by which categorical, sparse, masked and Arrow dtypes name the type of their
# values. The last two are those of Arrow's dictionary, run-end-encoded and extension types.
_INNER_TYPE_ATTRIBUTES = ("subtype", "pyarrow_dtype", "numpy_dtype", "value_type", "storage_type")
# From the names in NumPy and Arrow to those in NumPy.
_NARROW_FLOAT_TYPES = {
    "float16": "float16",
    "float32": "float32",
    "halffloat": "float16",
    "float": "float32",
}
# The values of random.random() reach this share in at most about one of 100,000 calls.
_MAX_VALUES_PER_WIDENED_VALUE = 500


def _get_value_type_name(dtype: Any) -> str:
    if hasattr(dtype, "categories"):
        return _get_value_type_name(dtype.categories.dtype)
    for attribute in _INNER_TYPE_ATTRIBUTES:
        if hasattr(dtype, attribute):
            return _get_value_type_name(getattr(dtype, attribute))
    return str(getattr(dtype, "name", dtype))


def _round_to_float32(value: float) -> float:
    return array("f", [value])[0]


def _shorten_float32(value: float) -> float:
    """Returns the shortest decimal that rounds to the float32 `value`."""
    decimals = (float(f"{value:.{digit_count}g}") for digit_count in range(1, 10))
    return next(decimal for decimal in decimals if _round_to_float32(decimal) == value)


def select_widened_costs(values: list[float]) -> list[float]:
    """Returns the values that are float32 and have more than 15 significant digits, if they are
    too many for chance. A shorter one, such as 1234.25 * 45.75, is an ordinary cost.

    A random double is such a value with probability 2^-29. Fixed-point values often are, but
    most of those with up to 32 bits have more than the 24 of a float32.
    """
    bit_patterns = array("Q", array("d", values).tobytes())
    # They have 13 to 32 significant bits. Fewer are those of a constant such as 2^-52.
    coarse_values = {
        value
        for value, bits in zip(values, bit_patterns)
        if bits % (1 << 21) == 0 and bits % (1 << 41) != 0
    }
    long_values = [each for each in coarse_values if float(f"{each:.15g}") != each]
    widened_values = sorted(each for each in long_values if _round_to_float32(each) == each)
    if not widened_values:
        return []
    distinct_count = len(set(filter(math.isfinite, values)))
    is_frequent = len(widened_values) * _MAX_VALUES_PER_WIDENED_VALUE >= distinct_count
    return widened_values if is_frequent and len(widened_values) > 0.8 * len(long_values) else []


def find_widened_value(values: list[float], is_cost: bool) -> float | None:
    """If all `values` may have been float32, returns one whose meaning that changes."""
    finite_values = list(filter(math.isfinite, values))
    if array("f", finite_values).tolist() != finite_values:
        return None
    for value in dict.fromkeys(finite_values):
        if _shorten_float32(value) != value if is_cost else value >= 1 << 24:
            return value
    return None


def _check_not_widened(title: Any, values: list[Any], is_cost: bool) -> None:
    floats = [value for value in values if isinstance(value, float)]
    if value := find_widened_value(floats, is_cost):
        raise ValueError(
            f"column {title!r} has the value {value!r}, which may be a rounded float32: pandas "
            "1.x converts categories and indexes to float64; use a plain column, or the dtype "
            + ("str" if is_cost else "UInt64")
        )


def read_column(column: Any, is_cost: bool) -> list[Any]:
    """`column` is a Series or an Index."""
    values: list[Any] = column.tolist()
    type_name = _get_value_type_name(column.dtype)
    if type_name in _NARROW_FLOAT_TYPES:
        float_type = getattr(sys.modules["numpy"], _NARROW_FLOAT_TYPES[type_name])
        return [float_type(value) if isinstance(value, float) else value for value in values]
    pandas = sys.modules["pandas"]
    is_stored_as_index = isinstance(column, pandas.Index) or hasattr(column.dtype, "categories")
    if type_name == "float64" and is_stored_as_index and pandas.__version__.startswith("1."):
        _check_not_widened(column.name, values, is_cost)
    return values
