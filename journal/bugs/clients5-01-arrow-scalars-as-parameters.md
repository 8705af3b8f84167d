# clients5/01: a pyarrow `float32` scalar as a parameter matched nothing

**Found by** a model testing the fix for short floats in columns. Another, reading that fix, found the `float16` case.

**How it showed.** `pc.max(column)` or `column[1]` sent 0.2 as 0.20000000298023224. A `float16` of 4112 went as 4110. An Arrow interval went as a list of three numbers.

**Cause.** Only values with `__array__` were narrowed, and a scalar of Arrow has none. A `float16` prints in three digits, so rounded wholes passed for the ones that were meant.

**Fix.** A scalar of Arrow, also of a dictionary or a list, goes as its column does, and a temporal one is refused. A whole `float16` goes exactly.

**Cost.** None.

**Left.** One value of a pandas `float32[pyarrow]` column is already a Python `float` when pandas hands it out, so the client can't tell it from a double. A whole double goes as it prints, as JSON writers write it.

**Tests.** `test_a_scalar_of_arrow_is_sent_as_its_column_is`, `test_a_whole_float16_is_sent_exactly`.
