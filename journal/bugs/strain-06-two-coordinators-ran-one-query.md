# strain/06: two coordinators ran one query to its end

**Found by** runs on 500 machines, and then by a model that paused a coordinator for 3 s.

**Cause.** A client that finds its coordinator slow asks a second. Only a recorded answer ended the other attempt.

**Fix.** An attempt that has run for 250 ms claims its ID at a home of recent answers, with the number of its renewals. The one with fewer drops its work and stands by (`Rivals`).
It starts over if the other's claim ends with no answer, and after three such waits it runs to its end.

**Rejected.** Naming the coordinator in the claim of `Reuse`. The paused one's claim lapses, so both would still run. It would also miss `reuse=false`, `store=true` and `GET`.
First come, first served would drop the work of a long query after a short pause.

**Cost.** Four small calls a second for each long query. If the one ahead fails, the other has lost that time.

**A later page, or a storing after the answer,** is claimed in the same way. The one that stood by finds stored rows in the catalog. A page is in no ledger, so the home of the claim keeps it and hands it over.
A page of over 8 MiB is computed again once the other has ended. Sending every page through `Reuse` was rejected: quick pages would crowd out the recent answers.

**Test.** `RivalsTest`. The script holds on two cores. On five, its query was too short for it to tell.
