# operator11/04: audit lines went to a file that had been collected

**Found by** a model testing the operator's tools. It copied today's file and removed it, as `rsync --remove-source-files` does. A new admin token and an `rm` then left no line, and no failure was counted.

**Cause.** The file was opened again only on a new date.

**Fix.** Before each line, the log checks that the name still leads to the file that it has open.

**Cost.** One `stat` for each line, not timed. A line that is written between an operator's copy and the removal is still lost with the file; moving the file first avoids that.

**Test.** `AuditLogTest.linesGoOnAfterTodaysFileIsCollected`.
