# growth/02: many versions delayed every repair

**Found by** a model that killed two of five workers beside thousands of small versions.

**How it showed.** Beside 6,200 versions, copying began after 65 s and ended after 141, even for chunks with one copy.

**Cause.** A pass changed one placement after another, each with a catalog write, a catalog read and a manifest, and started copying after the last.

**Fix.** A pass plans all placements in memory, and sorts them by fewest copies and then by size. It changes 32 at a time, which the catalog writes together, and starts the workers after the first 64. Later waves double, up to 1,024. After 10 s it leaves the rest to a fresh survey. A group with no copy in sight comes last, since it can't be helped and would use up that time.

**Not chosen.** One catalog command for many placements would save entries, but the manifest's read would still be one a placement, and it needs a new command in the log.

**Test.** `ManyVersionsTest`.

**Measured.** Beside 2,000 versions, on three busy cores, copying began after 11 s, which is about what 20 versions take. 100,000 weren't run. The survey and the plan still visit every placement first.
