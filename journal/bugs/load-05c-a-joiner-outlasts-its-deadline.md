# load/05, third part: a request that joined an attempt outlasted its deadline

**Found by** a model that tried the leads.

**How it showed.** A query was submitted with `wait=0`, and again with `timeoutMillis` 20. The second request got the answer, long after 20 ms.

**Cause.** Only an attempt had a deadline, which was that of the request that began it.

**Fix.** A request that joins waits no longer than its own timeout, and then gets `DEADLINE_EXCEEDED`. The attempt goes on, since the first request still wants it.
A client that repeats one body after each 202 would renew its time for ever, so the attempt keeps each deadline for requests with the same timeout (`Deadlines`).

The reverse stayed open at first: a patient request that joined a hasty attempt got its error. An attempt now lasts until the latest deadline, and a request that comes after that starts another.

**Not chosen.** Moving the attempt's deadline forward is simpler, but a hasty request would then fail a patient one.

**Left.** A `GET` has no timeout, so the attempt that it adopts has an hour.

**Test.** `QueryServiceTest.aRequestThatJoinsAnAttemptKeepsItsOwnDeadline` and `HastyAttemptTest`.
