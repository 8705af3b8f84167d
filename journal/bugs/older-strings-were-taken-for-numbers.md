# A column of older strings was taken for numbers

**Found by** a model that tried to break the new fixes.

**How it showed.** JSON Lines had the regions `EU`, `NA` and `044`, and 0.5.0 appended a CSV cell `44` as a number. After the upgrade an appended `NA` was stored as null, and `EU` was refused.

**Cause.** The manifest says that the column's cells from CSV are numbers. `StoredTypes` then took every string under that name for an `N/A` or an infinity, though JSON had brought them.

**Fix.** It asks the census what kinds of strings there are. With any but numerals and words for a missing value, the column is mixed, and an append's cells give its type.

The first draft took numerals as evidence too, but the census counts the numbers among them. It also counts infinities with amounts, times of day and `false`. A column with any of those at first still counted as numbers, or a word would no longer have stopped an append to numbers that have one `inf`.
Where the census can't tell, an append now queries the column's distinct strings, and it counts as numbers only if all are words for a missing value or infinities. That costs such a table a query for each of those columns and each append.

**Test.** `StoredTypesTest`.
