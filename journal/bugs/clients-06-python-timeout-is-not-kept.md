# clients/06: the Python client's `timeout` didn't end the call

**Found by** a model testing the clients.

**How it showed.** With both known coordinators paused, `timeout=2` gave `UNREACHABLE` after 37 s.

**Cause.** The client only passed the value on. It kept no clock, and each retry gave the cluster the whole time again.

**Fix.** A request carries a deadline, which bounds its connect, its reads and its back-off. Each attempt sends what is left. The deadline is a second later than the cluster's, so that the cluster can stop the query and say so first.
The body is still written only once, since a parameter may be a generator.

**Cost.** None.

**Test.** `test_a_timeout_ends_the_call_and_no_retry_renews_it`.
