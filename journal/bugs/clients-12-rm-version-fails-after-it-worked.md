# clients/12: `rm --version` removed the version, and exited 1

**Found by** a model testing the clients.

**How it showed.** With the first reply lost, the repeat's `NO_SUCH_VERSION` was shown as the outcome. `forget` did the same.

**Cause.** The repeat was a new command.

**Fix.** The ticket of [clients/01](clients-01-late-keep-deletes-versions.md) gives the repeat the first result. `forget` had also looked the node up on the coordinator, where a repeat stopped with 404, so that check moved into the catalog.
Counting "not found" as success after a retry would have hidden a mistyped number.

**Cost.** None beyond the ticket. `rm` and `SpinecutClient.remove` now fail over, where they gave up at the first lost reply.

**Test.** `MandatesTest.aRepeatedRemoval…` and `onlyARetiredWorker…`, `TicketedCallTest.repeatsARemoval…`.
