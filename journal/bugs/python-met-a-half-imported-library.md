# The Python client met a half-imported library

**How it showed.** A query raised `AttributeError` on `pandas.NA` while another thread was importing pandas.

**Cause.** The client looked in `sys.modules` to learn whether a value could be of pandas, NumPy or Arrow without importing them. A module is there from the start of its import. A `None` there, which blocks a library, failed in the same way.

**Fix.** `libraries.if_imported` imports a library that is listed, which waits for the other thread. Skipping a half-imported one would not wait, but could send a float32 column widened.

**Test.** `test_libraries.py` holds each library's import halfway. Seven of its cases failed before the fix.
