# record7/01: a coordinator's crash ended a download, if retention had replaced its version

**Found by** a model checking the record of requests under faults.

**How it showed.** With `keepVersions: 1`, a download was accepted, a new version came, and the coordinator was killed. The other one gave the final `NO_SUCH_VERSION`, though the chunks were still there.
With no fault, a poll that a balancer sent to the other coordinator got the same.

**Cause.** known/4's mistake, in a place that its fix missed. A coordinator took over a storing by the version's name, which fails once that is unlisted.

**Fix.** A coordinator opens the result's upload when it accepts the storing, and no longer only when its turn comes. If the name is gone while that upload is open and has no table, another holds the files by their ID.

**Rejected.** Always falling back to the files. Any page holds them for a minute, so new downloads of a removed document could begin, one after another, for ever.

**What is left.** The files are held for a minute after the last renewal, and a storing that is queued renews only every 15 s. The manual first said a minute, until a model testing the fix was refused at 50 s (results8/02). A later retry gets the final error, as in known/4. A single page still lasts only as long as its version, as the manual says.

**Cost.** About six more calls to the catalog before rows are stored. It also closes a lead: a deletion with an old ticket could stop a storing that was still queued, as it found no upload to check the ticket against.

**Test.** `QueryServiceTest.anAcceptedStoringIsTakenOver…` fails without the fix, and the find's script holds with it.
`onlyADeletionThatIsCarriedOut…` had passed off a ticket of revision 0 as new. Its new ticket now is new, and the old one is a case of its own, which must be refused.
