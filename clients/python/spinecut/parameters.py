"""Writes a request's JSON, with the values of a query's external variables."""

import json
from collections.abc import Iterable, Mapping
from decimal import Decimal
from numbers import Real
from typing import Any, cast

Parameters = Mapping[str, object]


def to_json(value: object) -> str:
    """Unlike `json.dumps`, keeps every digit of a Decimal, and takes sets and pandas columns."""
    if getattr(value, "ndim", 1) > 1:
        raise TypeError(f"a parameter can't be a whole {type(value).__name__}: give one column")
    if getattr(getattr(value, "dtype", None), "kind", "") in ("m", "M"):
        raise TypeError("a parameter can't be a time: give strings, and cast them in the query")
    if getattr(getattr(value, "dtype", None), "name", "") in ("float16", "float32"):
        # As a double, a float32's 0.1 would be 0.10000000149011612, and equal nothing.
        digits = cast(Any, value).astype(str).tolist()
        value = [*map(Decimal, digits)] if isinstance(digits, list) else Decimal(digits)
    for conversion in ("tolist", "to_pylist", "as_py"):
        if hasattr(value, conversion):
            value = getattr(value, conversion)()
    if value is None or isinstance(value, (str, bool)):
        return json.dumps(value)
    if isinstance(value, (Decimal, Real)):
        number = Decimal(str(value))
        if not number.is_finite():
            raise ValueError(f"a parameter can't be {value}")
        return str(number)
    if isinstance(value, Mapping):
        members = (f"{json.dumps(name)}:{to_json(each)}" for name, each in value.items())
        return "{" + ",".join(members) + "}"
    if isinstance(value, Iterable) and not isinstance(value, (bytes, bytearray)):
        items = [to_json(item) for item in value]
        # A set's order differs between runs, and an ID is pinned to one order.
        return "[" + ",".join(sorted(items) if isinstance(value, (set, frozenset)) else items) + "]"
    raise TypeError(f"a parameter can't be a {type(value).__name__}")
