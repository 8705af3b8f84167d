# races/01: `--into` and `nest` stored a collection that never existed

**Found by** a model testing races.

**How it showed.** A log was rotated while the coordinator stalled. The stored document had the new `log-live`, but not the `log-18` that was acknowledged before it. With no fault, removing a member meanwhile gave the final `NO_SUCH_DOCUMENT`.

**Cause.** A reader without an ID listed the names in one entry of the catalog's log, and resolved them in another. Only a pin did both at once.

**Fix.** The command `hold` runs the pin's own `Ledger.resolve`, and holds what that finds. The coordinator's copy of that logic is gone. A catalog that is still in format 5 lacks the command, so there the client pins an ID of no user, holds its versions and cancels it.

Listing again after the hold and comparing was rejected: a list is read in pages, and a member can come and go between two lists.

**Cost.** In format 5, three entries of the log and one ID that is kept for ever, for each such reader. In format 6, one entry fewer than before.

**Test.** `ReadersTest.aReaderWithoutAnIdGetsACollectionOfOneMoment` rotates the log before every command of the reader, in both formats.
