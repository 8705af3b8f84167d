# operator7/01: after a restore beside a running coordinator, `up` sometimes kept the revoked token

**Found by** a model testing the operator's tools.

**How it showed.** In 2 of 7 restores `up` hung. Left to itself, it exited after three minutes with `NOT_READY: the token is unknown or revoked`. A second `up` mended it.

**Cause.** `up` tried its token on `status`, which a coordinator serves to any token that it last knew. One that had not yet heard of the restore let it pass, and refused it a moment later.

**Fix.** Once the nodes are up it also asks `whoami`, which a coordinator with a stale view checks with the catalog.

**Cost.** One more request.

**Test.** `LocalClusterTest.aTokenThatOnlyStatusStillTakesIsRefused`.
