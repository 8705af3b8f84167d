# cluster12/01: an outage was recorded as a jump of the clock

**Found by** a model testing the fix of [record11/04](record11-04-a-clock-jump-rewrote-history.md), which caused it. After three voters were down for 67 s, `--as-of` a time in between was refused for good.

**Cause.** An entry's wall time was paired with the uptime at which it was applied. The leader's last entries committed only after the outage.

**Fix.** `ClockWatch` believes a pairing only once entries have come at their own pace for 3 s. A late entry doesn't change it.

**Cost.** A jump in a voter's first seconds, or just after another, passes for an outage.

**Test.** `ClockWatchTest.norIsItIfTheLastEntriesCommitOnlyAfterTheOutage`, written with the fix.
