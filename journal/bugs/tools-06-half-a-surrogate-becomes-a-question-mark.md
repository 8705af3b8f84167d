# tools/06: half a surrogate pair in a parameter was sent as `?`

**Found by** a model testing the clients.

**How it showed.** `--param 'v="\ud83d"'` counted the texts that have a question mark. HTTP and Python got `BAD_PARAMETER`.

**Cause.** The Java client wrote its JSON as a string, and `getBytes` replaces what UTF-8 can't hold.

**Fix.** A half is written as an escape, so the server's one check sees it.

**Cost.** None.

**Test.** `JsonObjectTest`.
