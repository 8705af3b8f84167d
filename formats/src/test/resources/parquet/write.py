"""Writes ParquetTest's files with other programs, so that the reader is checked against them."""

import datetime as dt
import io
import lzma
from decimal import Decimal
from pathlib import Path

import pandas as pd
import polars as pl
import pyarrow as pa
import pyarrow.parquet as pq

moment = dt.datetime(2024, 1, 2, 3, 4)
columns = {
    "n": pa.array([-1, None], pa.int8()),
    "u": pa.array([2**32 - 1, 0], pa.uint32()),
    "w": pa.array([[2**64 - 1], []], pa.list_(pa.uint64())),
    "f": pa.array([0.1, float("nan")], pa.float32()),
    "d": pa.array([Decimal("0.00000010"), None]),
    "s": pa.array(['é"\n', ""]).dictionary_encode(),
    "b": pa.array([b"\xff", None]),
    "day": pa.array([moment.date(), None]),
    "local": pa.array([moment, None]),
    "utc": pa.array([moment, None], pa.timestamp("ms", "UTC")),
    "o": pa.array([{"ok": True, "xs": [{"x": 1}, None]}, None]),
    "m": pa.array([[(1, "a")], []], pa.map_(pa.int32(), pa.string())),
}
for codec in "snappy", "zstd", "gzip", "lz4":
    table = pa.table(columns)
    options = {"store_schema": False, "write_statistics": False, "write_page_checksum": True}
    pq.write_table(table, f"{codec}.parquet", compression=codec, **options)

strings = {
    "s": pa.array(["field\ufffd"]),
    "l": pa.array([["item\ufffd"]]),
    "o": pa.array([{"s": "member\ufffd"}]),
    "m": pa.array([[("key\ufffd", "value\ufffd")]], pa.map_(pa.string(), pa.string())),
}
for name, table in ("strings", pa.table(strings)), ("flat", pa.table(strings).select(["s"])):
    pq.write_table(table, f"{name}.parquet", compression="none", store_schema=False)

waits = {
    "s": pa.array([90], pa.duration("s")),
    "ns": pa.array([1_500_000_000], pa.duration("ns")),
    "o": pa.array([{"ms": [250]}], pa.struct([("ms", pa.list_(pa.duration("ms")))])),
}
pq.write_table(pa.table(waits), "durations.parquet")
period = pa.field("month", pa.int64(), metadata={"ARROW:extension:name": "pandas.period"})
pq.write_table(pa.table([[648]], schema=pa.schema([period])), "periods.parquet")
pq.write_table(pa.table([[1], [2]], names=["n", "n"]), "repeated.parquet", store_schema=False)

indexed = pd.DataFrame({"v": [1, 2]}, pd.RangeIndex(10, 6, -2, name="id"))
indexed.to_parquet("index.parquet")
indexed.rename_axis("v").to_parquet("index-of-a-taken-name.parquet")
indexed.rename_axis(None).to_parquet("index-without-a-name.parquet")
pq.write_table(pa.table(indexed).slice(1), "index-of-other-rows.parquet")
huge = {"i": pl.Int128, "u": pl.List(pl.UInt128), "b": pl.Binary}
pl.DataFrame([[-(2**127) + 1], [[2**128 - 2]], [bytes(16)]], huge).write_parquet("huge.parquet")
short = {
    "single": pa.array([123456792.0, 1e20, 1234567.9], pa.float32()),
    "half": pa.array([0.1, 65504, -2.3], pa.float32()).cast(pa.float16()),
}
pq.write_table(pa.table(short), "short-floats.parquet", store_schema=False)
# The infinities as DuckDB writes them.
ends = {
    "day": pa.array([2**31 - 1, 1 - 2**31], pa.date32()),
    "local": pa.array([2**63 - 1, 1 - 2**63], pa.timestamp("ms")),
    "utc": pa.array([2**63 - 1, 1 - 2**63], pa.timestamp("us", "UTC")),
}
pq.write_table(pa.table(ends), "ends.parquet", store_schema=False)

for part, key in (1, "Host"), (2, "host"):
    headers = pa.array([[(key, "a")]], pa.map_(pa.string(), pa.string()))
    inner = {"card": pa.array([{"month": part}]), "headers": headers}
    pq.write_table(pa.table(inner), f"inner-{part}.parquet")

# For ParquetMemoryTest: small files that unpack to much.
texts = [pa.array([f"{row % 10} " + "x" * 16_500 for row in range(1_000)])] * 20
blanks = [pa.array([""] * 200_000)]
lists = [pa.array([[]] * 50_000, pa.list_(pa.int64()))] + [pa.array([[1] * 20_000] * 50)] * 8
repeats = pa.DictionaryArray.from_arrays([0] * 500, ["x" * 1_000_000])
for name, chunks, more in (
    ("texts", texts, {}),
    ("texts-in-small-groups", texts, {"row_group_size": 1_000}),
    ("texts-after-blanks", blanks + texts, {}),
    (
        "texts-with-one-beginning",
        [pa.array(["x" * 16_500] * 4_000)],
        {"column_encoding": "DELTA_BYTE_ARRAY"},
    ),
    ("lists-after-blanks", lists, {}),
    ("lists-with-an-index", lists, {"write_page_index": True}),
    ("one-long-row", [pa.ListArray.from_arrays([0, 500], repeats)], {"use_dictionary": True}),
):
    options = {"compression": "zstd", "use_dictionary": False, "write_statistics": False, **more}
    pq.write_table(pa.table({"v": pa.chunked_array(chunks)}), f"{name}.parquet", **options)
uneven = {
    "v": [list(range(row, row + (500 if 1743 <= row < 1843 else row % 3))) for row in range(3_000)],
    "t": [[f"t{row}"] * (row % 3) if row % 7 else None for row in range(3_000)],
}
options = {"row_group_size": 1_000, "data_page_size": 4_096, "write_page_index": True}
pq.write_table(pa.table(uneven), "uneven-lists.parquet", compression="zstd", **options)
wide = io.BytesIO()
table = pa.table({f"c{column}": range(6_000) for column in range(150)})
pq.write_table(table, wide, max_rows_per_page=1_000, compression="none")
Path("wide-in-xz.parquet").write_bytes(lzma.compress(wide.getvalue()))
# As DuckDB writes: a page for each column of a row group.
for name, cell in ("wide-integers", pa.scalar(1, pa.int32())), ("wide-words", pa.scalar("a")):
    table = pa.table({f"c{column}": pa.repeat(cell, 122_880) for column in range(100)})
    options = {"max_rows_per_page": 122_880, "store_schema": False, "write_statistics": False}
    pq.write_table(table, f"{name}.parquet", **options)
numbers = pa.table({"v": range(250_000)})
options = {"use_dictionary": False, "column_encoding": "DELTA_BINARY_PACKED"}
pq.write_table(numbers, "numbers.parquet", row_group_size=30_001, **options)
