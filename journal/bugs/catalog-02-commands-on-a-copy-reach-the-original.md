# catalog/02: `rm` on a copy of a local cluster removed the original's document

**Found by** a model trying to break the fix for operator/10.

**How it showed.** The copy had been started while the original was down, and ended by a reboot. With the original up again, `rm --dir copy` exited 0.

**Cause.** A copy was known by the paths in its `cluster.json`, which its own `up` rewrites. The two folders still had the same ports and token.

**Fix.** `up` on a copy makes it an admin token of its own, which the original doesn't know. New ports would have meant replacing all five voters.

**Left.** The copy still takes the original's token, since programs may hold that. So if the original has crashed and the copy is started, commands for the original reach the copy.

**Cost.** One more token in the copy's list.

**Test.** `EndToEndTest.aCopyThatHasRunNeverStandsForTheOriginal`.
