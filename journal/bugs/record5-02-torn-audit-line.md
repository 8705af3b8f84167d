# record5/02: after a full disk, an audit line was joined to half of another

**Found by** a model checking its record of requests against the promises.

**How it showed.** A coordinator's disk filled and was freed. The next request's line followed half of an earlier one, so it wasn't JSON, and no metric counted it.

**Cause.** A write that meets a full disk stores part of its line. The next one appended to that, as it would after a power cut.

**Fix.** A failed write closes the file, and opening it cuts off what follows the last newline. Only adding a newline would keep the fragment, at which a reader of JSON Lines stops.

**Cost.** The fragment is lost. After a full disk it has been counted as a failure. A file that allows only appending keeps it, with a warning in the log.

**Test.** `AuditLogTest.aLineThatAFullDiskCutShortIsRemovedBeforeTheNext`.
