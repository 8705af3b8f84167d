# record11/04: a clock that went back rewrote what `--as-of` reads

**Found by** a model reading the code, and then by one that set the voters' clocks back an hour for one write. Every time in that hour answered from the new version, for good.

**Cause.** The history was ordered by wall time, and a commit replaced all that seemed to follow it.

**Fix.** The catalog records the runs in which its wall clock didn't jump (`ClockRuns`), and orders the history by run first. A time is looked up in each run that showed it. If none did, it is looked up on both sides of the gap. Only if those differ is it refused.

**Rejected.** Never letting the time fall: one commit from a clock a year ahead would make every later one invisible for a year. Refusing everything between the two readings has the same fault.

**Still open.** While a clock is ahead, the true present lies in a gap, and gets the version from before the jump. Until the clock is put right, the log is exactly that of a cluster that was stopped or suspended for that long, whose users may well ask for a time in between.

**Cost.** One small record for each jump, and for each outage of over a minute. A step back of under a second still replaces what it overlaps.

**Tests.** `ReadersTest.aClockThatIsWrongForAWhileChangesNoOtherTimesAnswer` and the three after it, of which `aTrueTimeIsNotAnswered…` is expected to fail.
