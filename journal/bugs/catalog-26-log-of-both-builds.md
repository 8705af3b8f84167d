# catalog6/01: a log of d4ca42f7 and then 889d63f6 lost a version at the next upgrade

**Found by** a model testing the fix of catalog4/03, which caused it.

**How it shows.** 889d63f6 undid a removal of d4ca42f7's, and then acknowledged a version of that document under `If-Match`. After the next upgrade the removal holds again, and that version is gone.

**Cause.** `Dialect` replays the first part by the first rules. 889d63f6 had replayed it by its own, and wrote the second part against that state. It takes both upgrades within 4,000 entries of one snapshot.

**Why no guess could mend it.** The first part can be read rightly only by knowing what follows it. A voter could look ahead in its own log, but one that is catching up gets the entries in batches, and would decide otherwise.
Voters that differ for good are worse. It would take a snapshot forced on all of them, which was not tried. Undoing the fix would lose versions in every upgrade from d4ca42f7 that it now mends.

**Fix.** Neither build was released, so `Dialect` is deleted, and format 3 has the rules of 889d63f6, which a5670f57 kept. `UnreleasedRules` stops a voter at a snapshot or a first upload that shows those of d4ca42f7.
It writes nothing, so it can't make voters differ. A backup has no log, and restores. Releases go from format 2 straight to 4 or later, so none of their logs can be refused.

**A log with no trace** was still read by the later rules, and could lose a version (catalog4/03). Refusing every such log would stop all those of 889d63f6 that have none.
But both builds have the same versions until the later rules refuse something as overtaken, or as an upload that is closed. So a log with no trace of either build now stops just there, before that result takes effect.

**Cost.** A log of 889d63f6 stops too if it has such a refusal, no list in pages, and no upload in its snapshot. It can't be told from one of d4ca42f7, and its backup restores.

**Test.** `StoredFormatsTest.aLogOfTheUnreleasedRules…`, `soIsItsSnapshot…` and `withNoTraceOfItsBuild…`. They replace the tests of the guessing, two of which were expected to fail.
