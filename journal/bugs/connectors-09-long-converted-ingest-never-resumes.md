# connectors/09: a converted ingest couldn't go on after two minutes

**Found by** a model testing the connectors. After one break, 240 s into the ingest, every retry failed.

**Cause.** The client connected, and then converted the source up to its offset. The coordinator closed the idle connection meanwhile.

**Fix.** `Attempt` connects, opens the body, and connects anew if that took over a second. Opening it first was rejected: each dead coordinator would cost a whole conversion, and two would use up the patience.

**Cost.** One more connection for such a retry.

**Test.** `BrokenRepliesTest.aBodyThatIsSlowToOpenOutlastsTheClosingOfAnIdleConnection`.
