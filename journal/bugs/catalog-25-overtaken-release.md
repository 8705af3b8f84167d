# A lead of catalog4: `spinecut query` left its rows for an hour after one `REQUEST_OVERTAKEN`

**Found by** a model reading the command line.

**Cause.** It deletes its stored rows without patience, so as not to wait for a cluster that is down. That also turned off the new ticket after a refusal, and a storing under way renews its leases.

**Fix.** It tries five times, on that refusal only.

**Cost.** None.

**Test.** `ReleaseTest`.
