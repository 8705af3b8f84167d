# record6/03: a null in an Arrow dictionary column was sent as another row's value

**Found by** a model trying to break [the fix of clients5/01](clients5-01-arrow-scalars-as-parameters.md).

**How it showed.** A parameter from a categorical float32 column of 0.1 and a null matched 0.3 as well.

**Cause.** The Python client narrows short floats by way of NumPy. pyarrow converts a chunked dictionary column to that without its nulls.

**Fix.** Such a column is decoded first. Its null is then refused, like one in any other column.

**Cost.** One copy of the column.

**Test.** `test_a_null_in_a_dictionary_column_does_not_become_another_row`.
