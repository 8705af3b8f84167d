"""Writes a request's JSON, with the values of a query's external variables."""

import json
from collections.abc import Iterable, Mapping
from ctypes import c_float
from decimal import Decimal
from fractions import Fraction
from numbers import Real
from typing import Any

from .libraries import if_imported

Parameters = Mapping[str, object]

_NO_TIMES = "a parameter can't be a time: give strings, and cast them in the query"
_DROP = ": leave out missing values, as with dropna()"
# A double with more digits than this is hardly ever a float32 by chance.
_TYPED_DIGITS = 11


def to_json(value: object, doubles: bool = False) -> str:
    """Unlike `json.dumps`, keeps every digit of a Decimal, and takes sets and pandas columns.

    `doubles` says that its floats come from a column of that type.
    """
    if (pandas := if_imported("pandas")) and value is pandas.NA:
        raise ValueError(f"a parameter can't be {value}{_DROP}")
    if arrow := if_imported("pyarrow"):
        if isinstance(value, arrow.Scalar):
            value = _unwrapped(value, arrow)
        value = _decoded(value, arrow)
    if hasattr(value, "__array__") and (numpy := if_imported("numpy")):
        array = numpy.asanyarray(value)
        doubles = array.dtype.name == "float64"
        value = _checked(value, array)
    for conversion in ("tolist", "to_pylist", "as_py"):
        if hasattr(value, conversion):
            value = getattr(value, conversion)()
    if value is None or isinstance(value, (str, bool)):
        return json.dumps(value)
    if isinstance(value, (Decimal, Real)):
        number = _exact(value) if isinstance(value, Fraction) else Decimal(str(value))
        if not number.is_finite():
            raise ValueError(f"a parameter can't be {value}{_DROP}")
        if isinstance(value, float) and not doubles:
            _refuse_widened(value)
        return str(number)
    if isinstance(value, Mapping):
        members = (f"{json.dumps(name)}:{to_json(each)}" for name, each in value.items())
        return "{" + ",".join(members) + "}"
    if isinstance(value, Iterable) and not isinstance(value, (bytes, bytearray)):
        items = [to_json(item, doubles) for item in value]
        # A set's order differs between runs, and an ID is pinned to one order.
        return "[" + ",".join(sorted(items) if isinstance(value, (set, frozenset)) else items) + "]"
    raise TypeError(f"a parameter can't be a {type(value).__name__}")


def _refuse_widened(value: float) -> None:
    """pandas hands out a float32's 0.1 as 0.10000000149011612. A document may hold either."""
    digits = len(Decimal(repr(value)).normalize().as_tuple().digits)
    if digits <= _TYPED_DIGITS or (value.is_integer() and abs(value) <= 2**53):
        return
    if c_float(value).value == value:
        printed = (f"{value:.{places}g}" for places in range(1, 10))
        short = next(each for each in printed if c_float(float(each)).value == value)
        raise ValueError(
            f"the parameter {value!r} looks like a float32 that was widened: give"
            f" Decimal('{short}') or Decimal('{value!r}'), or else the column itself"
        )


def _exact(value: Fraction) -> Decimal:
    """Rounded, a third would equal nothing."""
    for places in range(value.denominator.bit_length()):
        if (scaled := value * 10**places).denominator == 1:
            return Decimal(f"{scaled.numerator}e-{places}")
    raise ValueError(f"a parameter can't be {value}, which no decimal equals")


def _unwrapped(scalar: Any, arrow: Any) -> object:
    """What a scalar of Arrow holds. Its own `as_py` would widen a short float."""
    types = arrow.types
    if not scalar.is_valid:
        return None
    if types.is_temporal(scalar.type):
        raise TypeError(_NO_TIMES)
    if types.is_dictionary(scalar.type):
        return _unwrapped(scalar.value, arrow)
    if types.is_floating(scalar.type) and (numpy := if_imported("numpy")):
        return numpy.array(scalar.as_py(), f"float{scalar.type.bit_width}")
    return scalar.values if isinstance(scalar, arrow.ListScalar) else scalar


def _decoded(value: Any, arrow: Any) -> object:
    """On the way to NumPy, a dictionary column's null would become one of its values.

    Arrow can't cast a dictionary of every type, so all but floats go one scalar at a time.
    """
    type_in_pandas = getattr(getattr(value, "dtype", None), "pyarrow_dtype", None)
    if isinstance(type_in_pandas, arrow.DictionaryType) or str(type_in_pandas) == "string_view":
        value = arrow.array(value)
    is_column = isinstance(value, (arrow.Array, arrow.ChunkedArray))
    if is_column and str(value.type) == "string_view":
        return value.to_pylist()
    if not is_column or not arrow.types.is_dictionary(value.type):
        return value
    plain = value.type.value_type
    return value.cast(plain) if arrow.types.is_floating(plain) else list(value)


def _checked(value: object, array: Any) -> object:
    """Looks at a column or a value of any library by way of its NumPy array."""
    if array.ndim > 1:
        raise TypeError(f"a parameter can't be a whole {type(value).__name__}: give one column")
    if array.dtype.kind in ("m", "M"):
        raise TypeError(_NO_TIMES)
    if array.dtype.name not in ("float16", "float32"):
        return value
    flat = array.ravel()
    # In a list, a masked value is None.
    numbers = [
        None if plain is None else _as_meant(each)
        for each, plain in zip(flat, flat.tolist(), strict=True)
    ]
    return numbers if array.ndim else numbers[0]


def _as_meant(short: Any) -> int | Decimal:
    """As a double, a float32's 0.1 would be 0.10000000149011612, and equal nothing.

    A whole number may print rounded. So it goes exactly, unless it is a float32 that prints in
    the six digits which that type always keeps, as 1e20 does.
    """
    printed = Decimal(str(short))
    if not float(short).is_integer():
        return printed
    kept = short.dtype.name == "float32" and len(printed.normalize().as_tuple().digits) <= 6
    return int(printed if kept else short)
