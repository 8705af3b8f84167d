# leads-storage/05: a long tag's memory was outside admission

**Found by** a model reading the code.

**How it showed.** Only in the code: each upload could take 17 MiB more than it was admitted with.

**Cause.** The splitter's window grows until it holds a cut.

**Fix.** It asks first, of the memory that DTDs share (`MarkupMemory`).

**Cost.** Many uploads with long tags at once get the retryable `TOO_MANY_TRANSFERS`.

**Test.** `SourceLimitsTest.aLongTagAsksForItsMemoryFirst`.
