# record6/01, and a lead of catalog4: `spinecut query` left its rows for an hour

**Found by** a model reading the command line, and one trying to break the first fix.

**How it showed.** With one of three coordinators down, 5 of 6 downloads left their stored rows on the workers.

**Cause.** It deleted its stored rows without patience, so as not to wait for a cluster that is down. That also turned off the try on another coordinator, and the new ticket after a `REQUEST_OVERTAKEN`, and a storing under way renews its leases.

**Fix.** It has a patience of 5 s.

**Tried first.** Five tries, on that refusal only. That mended the symptom and left the cause.

**Cost.** If the cluster goes down after the last row, the command ends 5 s later.

**Test.** `ReleaseTest`.
