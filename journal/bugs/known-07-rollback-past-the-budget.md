# known/7: voters that go back in time can lose commits that another still has (open)

**Found by** a model reading the journal and the manual against the brief.

**How it shows.** A commit is on three voters. Two are rolled back, and the third starts over 10 s late. The other four go on. With a witness in reach the catalog stops, and both ways out discard the commit. With none, it goes unnoticed.

**Not attempted yet.** The stopped catalog could be led from the returning voter's log, where the four have acknowledged nothing since. `RollbackTest` shows today's behaviour; no test is marked as expected to fail.
