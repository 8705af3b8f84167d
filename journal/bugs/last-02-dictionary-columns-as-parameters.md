# last/02: some Arrow dictionary columns raised Arrow's own error as parameters

**Found by** a model testing the latest fixes.

**How it showed.** A dictionary column of `string_view` raised `ArrowNotImplementedError` in the Python client. So did a pandas column backed by an Arrow dictionary of decimals or timestamps, if it had a null.

**Cause.** [The fix of record6/03](record6-03-null-in-a-dictionary-column.md) casts a dictionary column to its values' type, and Arrow lacks that cast for views and lists. Arrays that aren't chunked, and pandas columns, weren't decoded at all, and Arrow can't convert all of them to NumPy.

**Fix.** All three forms are decoded: floats by the cast, and anything else one scalar at a time. A null goes as in a plain column of Arrow, and is refused. A time is a `TypeError`.

**Cost.** One Python object for each value.

**Test.** `test_a_dictionary_column_of_any_type_is_sent_as_the_plain_one`.
