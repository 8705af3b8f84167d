# catalog/05: `rm` failed while coordinators were upgraded one by one

**Found by** a model testing the fix of [clients/01](clients-01-late-keep-deletes-versions.md).

**How it showed.** With two of five upgraded, 2 of 12 commands exited 1 with `BAD_REQUEST`.

**Cause.** The ticket came from a new coordinator, and the removal went to an old one, which refuses the parameter. I had wanted that refusal, since it is safe, and had left the rest to an upgrade note.

**Fix.** The client sends the same ticket to the next coordinator. Dropping the ticket, as the report suggested, could repeat a removal that an earlier copy had carried out. Waiting for format 3 would miss coordinators that aren't voters.

**Cost.** A retry or two during an upgrade. An old coordinator still ignores the ticket of a `keep` or a `drain`, so those are safe only once all are upgraded.

**Test.** `TicketedCallTest.keepsItsTicket…`.
