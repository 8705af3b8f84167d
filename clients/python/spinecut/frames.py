"""Rows as a pandas DataFrame. Only this module needs pandas."""

from collections.abc import Iterable
from decimal import Decimal

import pandas as pd

from .answers import Cell, Node, Row

_INT64_LIMIT = 2**63


def to_frame(columns: list[str], rows: Iterable[Row]) -> pd.DataFrame:
    cells = [[_value(row[name]) for name in columns] for row in rows]
    return pd.DataFrame(
        {name: _column([row[at] for row in cells]) for at, name in enumerate(columns)}
    )


def _value(cell: Cell) -> Cell:
    if isinstance(cell, Node) and cell.json_type not in ("", "array", "object"):
        return cell.value
    return cell


def _column(cells: list[Cell]) -> pd.Series:
    """Whole numbers are never rounded: those past 64 bits stay decimals."""
    present = [cell for cell in cells if cell is not None]
    complete = len(present) == len(cells)
    if present and all(isinstance(cell, bool) for cell in present):
        return pd.Series(cells, dtype="bool" if complete else "boolean")
    numbers = [cell for cell in present if isinstance(cell, Decimal)]
    if numbers and len(numbers) == len(present):
        if any(number != number.to_integral_value() for number in numbers):
            return pd.Series(
                [float(c) if isinstance(c, Decimal) else None for c in cells], dtype=float
            )
        if all(-_INT64_LIMIT <= number < _INT64_LIMIT for number in numbers):
            whole = [int(cell) if isinstance(cell, Decimal) else None for cell in cells]
            return pd.Series(pd.array(whole, dtype="int64" if complete else "Int64"))
    return pd.Series(cells, dtype=object)
