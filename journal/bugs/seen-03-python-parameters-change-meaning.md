# seen/03: a DataFrame or an array of times as a parameter became something else

**Found by** a model testing the clients.

**How it showed.** A DataFrame was sent as its column names, and a `datetime64[ns]` array as integers. The query then ran, and matched nothing.

**Cause.** The client took any iterable, and anything with `tolist`. A DataFrame iterates over its names, and NumPy gives nanoseconds as integers.

**Fix.** More than one dimension, and any time, is a `TypeError`, as a `datetime` already was. Also from the tester's leads: a pyarrow column is accepted, and a dictionary's keys keep their order, where they were sorted like a set.
A second model testing the clients saw that a `float32` 0.1 was sent as 0.10000000149011612; it is now sent as it prints.

**Cost.** None.

**Test.** `test_parameters`.
