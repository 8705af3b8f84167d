"""Writes a request's JSON, with the values of a query's external variables."""

import json
from collections.abc import Iterable, Mapping, Set
from decimal import Decimal
from numbers import Real

Parameters = Mapping[str, object]


def to_json(value: object) -> str:
    """Unlike `json.dumps`, keeps every digit of a Decimal, and takes sets and pandas columns."""
    if hasattr(value, "tolist"):
        value = value.tolist()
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
        return "[" + ",".join(sorted(items) if isinstance(value, Set) else items) + "]"
    raise TypeError(f"a parameter can't be a {type(value).__name__}")
