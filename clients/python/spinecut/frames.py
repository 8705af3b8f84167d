"""Rows as an Arrow table and as a pandas DataFrame. Only this module needs those libraries."""

import json
from contextlib import suppress
from decimal import Decimal

import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq

from .answers import Cell, Json, Scalar, read_node, read_number

_JSON = {b"spinecut.encoding": b"json"}
_INT64 = range(-(2**63), 2**63)
_TIMES = {
    "date": pa.date32(),
    "date-time": pa.timestamp("us"),
    "instant": pa.timestamp("us", "UTC"),
}


def read_stream(stream: bytes) -> pa.Table:
    return pa.ipc.open_stream(stream).read_all()


def write_stream(table: pa.Table) -> bytes:
    sink = pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, table.schema) as writer:
        writer.write_table(table)
    return bytes(sink.getvalue())


def write_parquet(table: pa.Table) -> bytes:
    sink = pa.BufferOutputStream()
    pq.write_table(table, sink)
    return bytes(sink.getvalue())


def of_scalar(value: Scalar, column_type: str) -> pa.Table:
    """One row with the column `value`, or none for the empty sequence."""
    if value is None:
        return pa.table({"value": pa.array([], pa.string())})
    if column_type in _TIMES:
        return pa.table({"value": pa.array([value]).cast(_TIMES[column_type])})
    plain: object = value
    if isinstance(value, Decimal) and value.is_nan():
        plain = float(value)
    elif isinstance(value, Decimal) and value == int(value) and int(value) in _INT64:
        plain = int(value)
    try:
        return pa.table({"value": [plain]})
    except pa.ArrowInvalid:  # It has more digits than Arrow's decimals.
        schema = pa.schema([pa.field("value", pa.string(), metadata=_JSON)])
        return pa.table({"value": [str(value)]}, schema)


def to_frame(table: pa.Table, types: list[str], decimals: bool) -> pd.DataFrame:
    """`types` are the API's, which tell a column of long numbers from one of mixed values."""
    if types == ["json"]:
        values = [_value(text, decimals) for text in table.column(0).to_pylist()]
        records = [value for value in values if isinstance(value, dict)]
        if len(records) == len(values):
            keys = dict.fromkeys(key for record in records for key in record)
            members = {key: _member([record.get(key) for record in records]) for key in keys}
            return pd.DataFrame(members, index=pd.RangeIndex(len(records)))
    columns = zip(table.schema, table.columns, types, strict=True)
    return pd.DataFrame(
        {field.name: _series(field, column, kind, decimals) for field, column, kind in columns}
    )


def _series(field: pa.Field, column: pa.ChunkedArray, kind: str, decimals: bool) -> pd.Series:
    """Whole numbers are never rounded: those past 64 bits stay decimals."""
    if kind == "json":
        return pd.Series([_value(text, decimals) for text in column.to_pylist()], dtype=object)
    if field.metadata == _JSON and kind in ("number", "decimal"):
        return _long_numbers(column, decimals)
    if field.metadata == _JSON:
        return pd.Series([_cell(text) for text in column.to_pylist()], dtype=object)
    if pa.types.is_decimal(field.type) and field.type.scale > 0 and not decimals:
        # A cast straight to a float may miss the nearest one.
        floats = column.cast(pa.string()).cast(pa.float64()).to_pandas()
        # The scale may come from another column of that name, and says nothing of these cells.
        if not (floats.abs().max() >= 2**53 and _are_whole(column.to_pylist())):
            return floats
        column = column.cast(pa.decimal256(76, 0))
        with suppress(pa.ArrowInvalid):
            column = column.cast(pa.int64())
    if pa.types.is_floating(field.type) and decimals and not _has_nan(column):
        return _long_numbers(column.cast(pa.string()), decimals)
    nullable = {pa.int64(): pd.Int64Dtype(), pa.bool_(): pd.BooleanDtype()}
    return column.to_pandas(
        types_mapper=nullable.get if column.null_count else None, date_as_object=False
    )


def _are_whole(numbers: list[Decimal | None]) -> bool:
    return all(each is None or each == each.to_integral_value() for each in numbers)


def _has_nan(column: pa.ChunkedArray) -> bool:
    return any(column.is_nan().to_pylist())


def _value(text: str | None, decimals: bool) -> object:
    return json.loads(
        text or "null", parse_float=read_number if decimals else float, parse_int=_whole
    )


def _whole(digits: str) -> int | Decimal:
    try:
        return int(digits)
    except ValueError:  # Python neither reads nor prints an int of thousands of digits.
        return Decimal(digits)


def _member(values: list[object]) -> pd.Series:
    """One key's values. Left to itself, pandas would round whole numbers beside a gap."""
    kinds = {type(value) for value in values if value is not None}
    wholes = [value for value in values if isinstance(value, int)]
    gaps = None in values
    if kinds == {bool}:
        return pd.Series(values, dtype="boolean" if gaps else "bool")
    if kinds == {int} and all(value in _INT64 for value in wholes):
        return pd.Series(values, dtype="Int64" if gaps else "int64")
    if kinds in ({float}, {int, float}) and all(abs(value) <= 2**53 for value in wholes):
        return pd.Series(values, dtype="float64")
    return pd.Series(values, dtype=object)


def _long_numbers(column: pa.ChunkedArray, decimals: bool) -> pd.Series:
    """JSON has no NaN, so it comes as a string. A JSON leaf may come as its node."""
    cells = map(_cell, column.to_pylist())
    numbers = [None if cell is None else Decimal(str(cell)) for cell in cells]
    if decimals or _are_whole(numbers):
        return pd.Series(numbers, dtype=object)
    return pd.Series([None if each is None else float(each) for each in numbers], dtype="float64")


def _cell(text: str | None) -> Cell:
    if text is None:
        return None
    cell: Json | Scalar = json.loads(text, parse_float=read_number, parse_int=Decimal)
    if not isinstance(cell, dict):
        return cell
    node = read_node(cell)
    return node if node.json_type in ("", "array", "object") else node.value
