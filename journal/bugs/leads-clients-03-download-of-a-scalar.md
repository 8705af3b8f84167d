# leads-clients/03: Python's `download` refused a scalar

**Found by** a model testing the clients.

**How it showed.** `NOT_A_TABLE`, where `frame` and `rows` give one row.

**Cause.** The cluster stores only tables.

**Fix.** The client writes that row itself.

**Cost.** As Arrow it needs pyarrow and pandas.

**Test.** `test_a_scalar_downloads_as_a_table_of_one_row_does` compares it with what the cluster writes.
