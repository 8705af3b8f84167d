# A projection with a long definition was never added

**Found by** reading a coordinator's log after a busy hour: `no projection of … was guessed: BAD_NAME`, for two of three documents.

**Cause.** The catalog took a projection's rows and key for names, which have at most 256 characters. A definition may have 1,000, and one that names a dozen columns on two sides needs them.
So guesses for joins were lost, as were copies for queries that read many columns, and `--add` was refused with a message about names. Answers were right.
The tests' definitions were short.

**Fix.** The two fields have the limit of a query's text.

**Test.** The catalog's `ProjectionsTest.rowsAndKeysMayBeLongerThanNames`.
