# known/8: a crash can cost as much as a full rerun (open)

**Found by** a model reading the journal and the manual against the brief.

**How it shows.** Groups are held by one worker, so its death runs its earlier tasks again, and seen/06 sends the round's other partitions again. A sorted result's unmerged runs are on two machines. A coordinator's death starts its query over.

**Done so far.** The fix for record/01 asks a holder before giving it up, so a slow worker is less often taken for lost. The rest is not attempted. Only seen/06 has a test.
