# record4/01, catalog4/02: a deletion of a result that was refused as overtaken still acted

**Found by** a model checking its record of requests, and by one testing the catalog.

**How it showed.** The `DELETE` got 409, yet the rows of the form that hadn't been used were gone, and a storing under way had been stopped.

**Cause.** A deletion is one command for each upload, and the ticket is checked for each alone. The storing was stopped before any check.

**Fix.** The result that was used last goes first: if its use didn't overtake the ticket, no other did. The storing is stopped afterwards. One command for all would be exact, but would change the catalog's log.

**Left.** A use that falls between two of the commands, or a ticket taken between the last two writes of a storing, can still leave a deletion half done. A repeat after the rows were stored again gets 409, not the first reply, and deletes nothing. [Format 4 ends both](catalog-23-deletion-of-a-result-in-steps.md).

**Cost.** None.

**Test.** `StoredResultsTest.aDeletionThatTheUseOfOneFormOvertookDeletesNeither`. No test covers the later stop.
