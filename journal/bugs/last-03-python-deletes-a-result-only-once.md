# last/03: Python didn't repeat an overtaken deletion of a result

**Found by** a model testing the latest fixes, by reading.

**How it showed.** Against a mock that refuses once with `REQUEST_OVERTAKEN`, the client sent one `DELETE`. On a cluster the rows would stay for an hour.

**Cause.** The deletion had no patience, so each coordinator was asked once. The command line's has 5 s.

**Fix.** So has Python's. The cancelling of a query at Ctrl-C still asks each coordinator once.

**Cost.** If no coordinator answers, a download ends, or raises its error, 5 s later.

**Test.** `test_an_overtaken_deletion_of_a_result_is_repeated_but_not_for_ever`.
