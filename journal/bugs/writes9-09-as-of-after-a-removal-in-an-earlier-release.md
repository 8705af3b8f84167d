# writes9/09: `--as-of` was refused after a removal in an earlier release

**Found by** a model testing the fix of [races/03](races-03-as-of-chose-outside-the-pin.md), which caused it.

**How it showed.** Version 2 was removed under 0.4.0. After the upgrade, `--as-of` a time between that removal and the next commit or the upgrade got `NO_SUCH_VERSION`, though version 1 is kept and was the latest then.

**Cause.** Earlier formats kept no time of a removal, so the catalog can't tell which of the two was the latest.

**Fix.** The revision at which its files went places a removal among the commits of all documents. It is dated just after the last one before it (`EarlierVersions`). Times up to that commit are still refused.

**Cost.** Between that commit and the true removal, the answer is version 1's. That is what 0.4.0 answered, and its manual said so: "the newest kept version that was saved by" then. A whole document that 0.4.0 removed is still refused until the upgrade, so that no collection silently lacks it.

**Test.** `ReadersTest.aRemovalFromBeforeTheUpgradeCountsFromItsOwnTime` and the one after it.
