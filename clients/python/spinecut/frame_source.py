"""Writes a DataFrame as Parquet, without the conversions that would change its values."""

import datetime
from collections.abc import Iterable, Mapping
from pathlib import Path

import numpy as np
import pandas as pd

# A datetime is a date too, so it comes first.
_KINDS = (datetime.datetime, datetime.date, datetime.time, datetime.timedelta, str, bytes, bool)


def write(frame: pd.DataFrame, file: Path) -> None:
    # An index without a name only numbers the rows.
    flat = frame.reset_index(drop=all(name is None for name in frame.index.names))
    for place, name in enumerate(flat.columns):
        column = flat.iloc[:, place]
        if isinstance(column.dtype, pd.CategoricalDtype):
            # As categories, durations and periods would lose their type.
            if column.cat.categories.inferred_type in ("period", "timedelta64"):
                column = column.astype(object)
                flat.isetitem(place, column.array)
        inferred = pd.api.types.infer_dtype(column)
        if inferred == "period":
            flat.isetitem(place, column.astype("string").array)
        elif column.dtype == object and inferred not in (
            "string",
            "integer",
            "floating",
            "boolean",
        ):
            _require_one_kind(name, column)
    flat.to_parquet(file, index=False)


def _require_one_kind(name: object, values: Iterable[object]) -> None:
    """Arrow converts to the type of the first value, even if that makes a date of a number."""
    kinds = set()
    inner: dict[object, list[object]] = {}
    for value in values:
        if isinstance(value, Mapping):
            for key, member in value.items():
                inner.setdefault(key, []).append(member)
        elif isinstance(value, (list, tuple, set, np.ndarray)):
            inner.setdefault(None, []).extend(value)
        elif not _is_missing(value):
            kinds.add(_kind(value))
    if len(kinds) > 1 or "time with a zone" in kinds:
        raise TypeError(
            f"the column {name!r} has {' and '.join(sorted(kinds))} values, which Parquet would"
            " change: convert them to one type, as with astype(str)"
        )
    for members in inner.values():
        _require_one_kind(name, members)


def _is_missing(value: object) -> bool:
    return value is None or value is pd.NA or value != value


def _kind(value: object) -> str:
    if isinstance(value, (np.datetime64, np.timedelta64)):
        return type(value).__name__
    plain = value.item() if isinstance(value, np.generic) else value
    plain = bytes(plain) if isinstance(plain, (bytearray, memoryview)) else plain
    kind = next((each.__name__ for each in _KINDS if isinstance(plain, each)), "number")
    return kind + (" with a zone" if getattr(plain, "tzinfo", None) else "")
