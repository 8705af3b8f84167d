# record11/04: a clock that went back rewrote what `--as-of` reads

**Found by** a model reading the code, and then by one that set the voters' clocks back an hour for one write. Every time in that hour answered from the new version, for good.

**Cause.** The history was ordered by wall time, and a commit replaced all that seemed to follow it.

**Fix.** The catalog records the runs in which its wall clock didn't jump (`ClockRuns`), and orders the history by run first. A time is looked up in each run that showed it. If none did, it is looked up on both sides of the gap. Only if those differ is it refused.

**Rejected.** Never letting the time fall: one commit from a clock a year ahead would make every later one invisible for a year. Refusing everything between the two readings has the same fault.

**While a clock was ahead,** the true present lay in a gap, and got the version from before the jump. The log looked like that of an outage, whose users may well ask for a time in between.
But a voter that saw the last entry arrive knows how long ago that was, by its machine's uptime (`ClockWatch`). The leader now logs the difference. Nothing says whether the clock was wrong before or after such a jump, so a time in its gap is looked up under both readings, and refused if the versions differ.
`System.nanoTime` was rejected, as it stands still while a laptop sleeps.

**Cost.** One small record for each jump, and for each outage of over a minute. A step back of under a second still replaces what it overlaps.

A virtual machine that is paused with its uptime passes for a jump, which costs such refusals.

**Tests.** `ReadersTest.aClockThatIsWrongForAWhileChangesNoOtherTimesAnswer` and the four after it, and `ClockWatchTest`. `aTrueTimeIsNotAnswered…` used to ask for the later version, which would be a guess.

**What has no fix.** A jump that no running voter saw, as when the machines boot with clocks that are a day ahead. Their disks, clocks and uptimes are then exactly those of a cluster that was off for a day.
That one must answer for a time in between from the version before, as the manual says and 0.4.0 did, so this one does too. `aJumpThatNoVoterSawCountsAsAnOutage` shows it. Outside Linux no uptime is read, so every jump ahead is like that.

**Closed as no bug,** since `--as-of` is defined by the commit times that `ls` shows, and the reply names its version. While the clock is behind, the true present is its future, and gets the latest version (`aTimeAfterTheLastCommitsGetsTheLatestVersionThoughTheClockIsBehind`). Looking that time up under the clock from before the jump would catch it.
But a fast clock that is put right jumps back too, and the end of today would then be refused for good. A fix needs a second clock, such as the asker's, and none was tried.
