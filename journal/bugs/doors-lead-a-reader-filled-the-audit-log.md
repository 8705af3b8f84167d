# A reader could fill the audit log

**Found by** a tester, on 0.6.0. 61 refused requests of a `read` token wrote 462 MB, and a full log stops all changes. A line of over 8 MiB wasn't written at all.

**Cause.** Routes gave the log a query's text before its length was checked.

**Fix.** `AuditLog` caps every text and list of a line, so no route can forget to. The cap is above the longest query, so padding hides nothing that runs. Nothing limits the rate of lines yet.

**Test.** `AuditLogTest.aLineIsCappedButHasEveryQueryThatCanRun`.
