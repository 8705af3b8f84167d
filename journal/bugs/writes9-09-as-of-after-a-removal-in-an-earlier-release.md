# writes9/09: `--as-of` is refused after a removal in an earlier release

**Partly open. Found by** a model testing the fix of [races/03](races-03-as-of-chose-outside-the-pin.md), which caused it.

**How it showed.** Version 2 was removed under 0.4.0. After the upgrade, `--as-of` a time between that removal and the next commit or the upgrade got `NO_SUCH_VERSION`, though version 1 is kept and was the latest then.

**Cause.** Earlier formats kept no time of a removal, so the catalog can't tell which of the two was the latest.

**Fix.** The revision at which its files went places a removal among the commits of all documents. So it counts from the next commit of any document (`EarlierVersions`).

**What failed.** It was first dated just after the commit before it, which gives every answer that 0.4.0 gave. A model testing the cluster showed that this is the old bug (cluster11/01): a silent answer from version 1 for the time when version 2 was the latest.

**Still open.** The time between the removal and that next commit, or the upgrade. Two catalogs whose removals came at different times in that stretch have the same records an hour later, so no rule is right for both. `--version 1` reads it.

**Test.** `ReadersTest.aRemovalFromBeforeTheUpgradeCountsFromItsOwnTime`, which is expected to fail, and the one after it.
