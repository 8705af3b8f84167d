# record3/01: a slow export broke when its version was removed

**Found by** a model checking a record of clients' requests.

**How it showed.** A client that took a minute over one chunk's text lost its connection, and the retry got 404.

**Cause.** The hold was renewed only between chunks.

**Fix.** It is renewed on a thread of its own while the export lasts. The idle timeout bounds a client that has gone.

**Cost.** A log entry every 10 s for each export, where it was 15.

**Test.** `SlowExportTest`.
