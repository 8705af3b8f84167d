# Python's `frame`, `arrow` and `download` never renewed their hold

**Found by** a model reading the fix of clients9/03.

**How it would show.** Beside `keep 1`, a storing that was refused or delayed for 30 s lost its version, and the call failed with `NO_SUCH_VERSION`.

**Fix.** They renew it every 10 s until the rows are read, as `rows` and the command line do.

**Cost.** A thread for each such call, and three calls to the catalog for each renewal.

**Test.** `test_holds.py`, which counts the renewal. The loss itself was not reproduced.
