# frames/01: three faults of Python's DataFrames

**Found** by a model testing the clients.

| How it showed | Cause | Fix |
|---|---|---|
| A `Timestamp` or `Timedelta` among objects lost its nanoseconds, also in a list or dict | Arrow infers microseconds for objects | A place that has nanoseconds gets that type |
| A column from `pd.cut` raised `ArrowNotImplementedError` | Arrow writes no categories of intervals | A bin is stored by its name. Any other column that Arrow refuses is a `TypeError` that names it |
| `frame` raised `ValueError` for a number of over 4,300 digits | Python reads no longer `int` | Such a number is a `Decimal` |

**Cost.** `frame` makes one more call for each whole number in an object or array. It wasn't timed.

**Tests.** Four in `test_sources.py`.
