# record2/04: a leader that was cut off served a revoked token

**Found by** a model checking its record of requests against the promises.

**How it showed.** The catalog's leader was cut off, and a token was revoked through its successor. The old leader's node went on exporting and storing for that token, for longer than a follower's did.

**Cause.** A coordinator takes its tokens to be current while the feed answers. The feed is served without the log, and a leader takes over a second to resign.

**Fix.** A leader serves the feed by itself only if a majority has answered it within the shortest election timeout. Otherwise the read enters the log, where it waits, and the coordinator's view goes stale as on any other node.

**Cost.** On starved machines, more reads of the feed are log entries.

**Test.** `VoterHealthTest.aLeaderThatHasLostTouch…`.
