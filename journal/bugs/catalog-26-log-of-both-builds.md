# catalog6/01 (open): a log of d4ca42f7 and then 889d63f6 loses a version at the next upgrade

**Found by** a model testing the fix of catalog4/03, which caused it.

**How it shows.** 889d63f6 undid a removal of d4ca42f7's, and then acknowledged a version of that document under `If-Match`. After the next upgrade the removal holds again, and that version is gone.

**Cause.** `Dialect` replays the first part by the first rules. 889d63f6 had replayed it by its own, and wrote the second part against that state. It takes both upgrades within 4,000 entries of one snapshot.

**Why it is open.** The first part can be read rightly only by knowing what follows it. A voter could look ahead in its own log, but one that is catching up gets the entries in batches, and would decide otherwise.
Voters that differ for good are worse. It would take a snapshot forced on all of them, which was not tried. Undoing the fix would lose versions in every upgrade from d4ca42f7 that it now mends.

**Way round.** An ingest and then a snapshot on each voter, before the upgrade: see [Formats](../../docs/catalog.md#formats).

**Test.** `StoredFormatsTest.aLogOfBothBuildsIsReadAsTheLaterOneReadIt`, which is expected to fail.
