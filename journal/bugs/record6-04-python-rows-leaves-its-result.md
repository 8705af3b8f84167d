# record6/04: Python's `rows` left a stored result for an hour

**Found by** a model whose check of its record saw files that nothing needed.

**How it showed.** After three readings of 100,000 rows, three results were on the workers. The caller has no ID to delete them by.

**Cause.** Asking for pages has the result stored, but only downloads sent a `DELETE`.

**Fix.** So does `rows`, after its last row, if it asked for a further page. An iterator that is abandoned still leaves its result to expire.

**Cost.** One more request.

**Test.** `test_rows_deletes_the_result_that_its_pages_had_stored`.
