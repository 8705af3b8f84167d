"""Writes a DataFrame as Parquet, without the conversions that would change its values."""

import datetime
from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager
from pathlib import Path

import numpy as np
import pandas as pd
import pyarrow as pa

# A datetime is a date too, so it comes first.
_KINDS = (datetime.datetime, datetime.date, datetime.time, datetime.timedelta, str, bytes, bool)
_REFUSALS = (pa.ArrowInvalid, pa.ArrowNotImplementedError, pa.ArrowTypeError, OverflowError)

# The keys that lead to a value inside a cell. None stands for a list's items.
_Place = tuple[object, ...]


def write(frame: pd.DataFrame, file: Path) -> None:
    # An index without a name only numbers the rows.
    flat = frame.reset_index(drop=all(name is None for name in frame.index.names))
    for place, name in enumerate(flat.columns):
        with _naming(name):
            flat.isetitem(place, _storable(name, flat.iloc[:, place]))
    try:
        flat.to_parquet(file, index=False)
    except _REFUSALS:
        # Not all of Arrow's errors say which column they are about.
        for place, name in enumerate(flat.columns):
            with _naming(name):
                flat.iloc[:, [place]].to_parquet(file, index=False)
        raise


@contextmanager
def _naming(name: object) -> Iterator[None]:
    try:
        yield
    except _REFUSALS as cause:
        raise TypeError(
            f"Parquet can't hold the column {name!r} ({cause.args[0]}): convert it, as with"
            " astype(str)"
        ) from cause


def _storable(name: object, column: pd.Series) -> pd.Series:
    if isinstance(column.dtype, pd.CategoricalDtype):
        # As categories, these would lose their type or be refused.
        if column.cat.categories.inferred_type in ("period", "timedelta64", "interval"):
            # Straight from categories, whole bounds would become floats beside a missing value.
            column = column.cat.rename_categories(column.cat.categories.astype(object))
            column = column.astype(object)
    inferred = pd.api.types.infer_dtype(column.dropna() if column.dtype == object else column)
    if inferred == "period" or (inferred == "interval" and column.dtype == object):
        return column.astype("string")
    if column.dtype != object or inferred in ("string", "integer", "floating", "boolean"):
        return column
    fine = _places_of_nanoseconds(name, column)
    if not fine:
        return column
    kind = _with_nanoseconds(pa.infer_type(column.to_numpy(), from_pandas=True), fine, ())
    values = pa.array(column, kind, from_pandas=True)
    return pd.Series(pd.arrays.ArrowExtensionArray(values), column.index)


def _with_nanoseconds(kind: pa.DataType, fine: set[_Place], at: _Place) -> pa.DataType:
    """Left to itself, Arrow cuts the times among objects to microseconds."""
    if pa.types.is_struct(kind):
        return pa.struct({it.name: _with_nanoseconds(it.type, fine, (*at, it.name)) for it in kind})
    if pa.types.is_list(kind):
        return pa.list_(_with_nanoseconds(kind.value_type, fine, (*at, None)))
    if at not in fine:
        return kind
    return pa.timestamp("ns", kind.tz) if pa.types.is_timestamp(kind) else pa.duration("ns")


def _places_of_nanoseconds(name: object, values: Iterable[object]) -> set[_Place]:
    """Refuses a place with values of several kinds.

    Arrow converts to the type of the first value, even if that makes a date of a number.
    """
    fine: set[_Place] = set()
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
            if getattr(value, "nanosecond", 0) or getattr(value, "nanoseconds", 0):
                fine.add(())
    if len(kinds) > 1 or "time with a zone" in kinds:
        raise TypeError(
            f"the column {name!r} has {' and '.join(sorted(kinds))} values, which Parquet would"
            " change: convert them to one type, as with astype(str)"
        )
    for key, members in inner.items():
        fine.update((key, *rest) for rest in _places_of_nanoseconds(name, members))
    return fine


def _is_missing(value: object) -> bool:
    return value is None or value is pd.NA or value != value


def _kind(value: object) -> str:
    if isinstance(value, (np.datetime64, np.timedelta64)):
        return type(value).__name__
    plain = value.item() if isinstance(value, np.generic) else value
    plain = bytes(plain) if isinstance(plain, (bytearray, memoryview)) else plain
    kind = next((each.__name__ for each in _KINDS if isinstance(plain, each)), "number")
    return kind + (" with a zone" if getattr(plain, "tzinfo", None) else "")
