# Column types that don't depend on the rows, and Parquet

## The problem

Types came from the rows. An empty result had only strings, a price was `int64` on a day without cents, and one 1e-60 made a `decimal256`, which Polars and DuckDB refuse.

## Options

| Option | Verdict |
|---|---|
| Take the types from the physical plan's fields | Not built. They tell a number from a string, but not a whole one from a fraction |
| **Infer them from the query's syntax and the census** | Chosen. The census now keeps each name's most places |
| Make every quotient a `double`, as DuckDB does | Not built. Its type would never vary, but the released `arrow` and `frame(decimals=True)` promise every digit |

The inferred type is a least one, which the rows can widen. So a gap in the inference costs a stable type, and never a value. The census is by name and not by path, so a name that has two types anywhere is left to the rows.

## Parquet

A Parquet footer holds offsets, so ranges can't be joined as in the other formats. One converter takes Arrow's messages. The command line feeds it ranges, which keeps their retries; a coordinator feeds it for one whole reply. Python resumes that reply as it does an export.
