# A test failed now and then, since a newcomer got the joint entry

**Found by** CI, after a full run on the same commit had passed.

**How it showed.** `VoterChangesTest.aNewcomerThatMissed…` expected its newcomer to be `JOINING`, and it was `FOLLOWER`. Repeated on two cores, the test failed so in 9 runs of 60.

**Cause.** The test, not the system. Its sieve let through the calls that Ratis marks `initializing`, taking them all to come before the change of voters.
But `LeaderStateImpl.checkStaging` appends the joint entry and wakes the appenders first, and only then marks the newcomer as caught up. A quick appender sends the entry with the old mark.

**Fix.** The sieve also holds back any call that names the newcomer. The race had shown a real schedule that no test had: a newcomer that holds the joint entry, while Ratis still refuses its votes.
So a second case hands it just that. Both now assert that Ratis has it in `STARTING`. No limit or timing changed.

**Cost.** A few seconds of CI.

**Test.** Both cases passed 50 runs of 50 on the same two cores. Both fail if `RaftEndpoint` leaves such a vote to Ratis.
