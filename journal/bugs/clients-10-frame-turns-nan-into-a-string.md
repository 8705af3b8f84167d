# clients/10: `frame` gave the string "NaN" for a missing number

**Found by** a model testing the clients.

**How it showed.** `//p/(number(@score) div 3)` gave a column of objects with `'NaN'` in it, which pandas counts as a value.

**Cause.** Numbers with over 15 digits and a NaN fit no Arrow type, so they go as JSON, where NaN is a string. The client couldn't tell that column from a mixed one.

**Fix.** `frame` takes each column's type from the reply that describes the stored rows, and reads a numeric one as numbers. Putting the type into Arrow's metadata was rejected:
the released client compares that metadata for equality, and would have shown raw JSON.

**Cost.** None. In a `mixed` column NaN and the string "NaN" are still one, in Arrow and in JSON Lines.

**Test.** `test_numbers_too_long_for_arrow_are_still_numbers`.
