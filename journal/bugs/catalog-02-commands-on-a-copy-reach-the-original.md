# catalog/02: `rm` on a copy of a local cluster removed the original's document

**Found by** a model trying to break the fix for operator/10.

**How it showed.** The copy had been started while the original was down, and ended by a reboot. With the original up again, `rm --dir copy` exited 0. Likewise, commands for a crashed original reached a running copy.

**Cause.** A copy was known by the paths in its `cluster.json`, which its own `up` rewrites. The two folders still had the same ports and token.

**Fix.** `up` on a copy moves its API to new ports. The first fix gave the copy a token of its own, in the belief that new ports meant replacing all five voters. That is true only of the nodes' own ports,
and the token protected one direction only. Revoking the original's token in the copy would have left a moment for a client that was retrying, and every other token.

**Cost.** A copy has other URLs than its original, unless `--port` names one. A folder that was moved keeps its own. `catalog` commands use the nodes' own ports, and still reach whichever of the two runs.

**Test.** `EndToEndTest.aCopyAndItsOriginalNeverStandForEachOther`. It replaces a test of one direction, which expected the refusal of the token.
