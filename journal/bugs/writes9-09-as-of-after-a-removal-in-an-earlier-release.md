# writes9/09: `--as-of` is refused after a removal in an earlier release

**Open. Found by** a model testing the fix of [races/03](races-03-as-of-chose-outside-the-pin.md), which caused it.

**How it shows.** Version 2 was removed under 0.4.0. After the upgrade, `--as-of` a time between that removal and the next commit or the upgrade gets `NO_SUCH_VERSION`, though version 1 is kept and was the latest then.

**Cause.** Earlier formats kept no time of a removal, so the catalog can't tell which of the two was the latest.

**Why it stays.** Guessing version 1 is the old bug: a silent wrong answer for the times before the removal. `--version 1` reads it.

**Test.** `ReadersTest.aRemovalFromBeforeTheUpgradeCountsFromItsOwnTime`, which is expected to fail.
