# clients/07, the server's side: a hung disk hung every audited request

**Found by** a model testing the clients.

**How it showed.** With one coordinator's disk frozen, a fifth of all queries got no reply, while its `/health` said 200.

**Cause.** The audit line was written on the request's thread, under a lock.

**Fix.** One thread writes. A request still waits for its line, so that on a sound disk no reply leaves without one, but for 0.5 s at most, and not at all while the writer is known to be stuck. Up to 8 MiB of lines wait, and the rest are counted as failures.
Failing `/ready` instead would take away a coordinator that can serve.

**Cost.** Two thread switches for each audited request. Lines that wait are lost if the process ends.

**Test.** `AuditLogTest`, with a named pipe as the file.
