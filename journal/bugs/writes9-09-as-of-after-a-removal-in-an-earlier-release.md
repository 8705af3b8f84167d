# writes9/09: `--as-of` is refused after a removal in an earlier release

**Partly open. Found by** a model testing the fix of [races/03](races-03-as-of-chose-outside-the-pin.md), which caused it.

**How it showed.** Version 2 was removed under 0.4.0. After the upgrade, `--as-of` a time between that removal and the next commit or the upgrade got `NO_SUCH_VERSION`, though version 1 is kept and was the latest then.

**Cause.** Earlier formats kept no time of a removal, so the catalog can't tell which of the two was the latest.

**Fix.** The revision at which its files went places a removal among the commits of all documents. So it counts from the next commit of any document (`EarlierVersions`).

**What failed.** It was first dated just after the commit before it, which gives every answer that 0.4.0 gave. A model testing the cluster showed that this is the old bug (cluster11/01): a silent answer from version 1 for the time when version 2 was the latest.

**The log has the time.** An upgraded voter applies the entries since its last snapshot again, up to 4,000. It notes the removals among them, and the leader puts those into its raise to format 6. They count from their own time.
The stored reply to a removal was considered too. It lasts only an hour, and its time is on a clock that stands still during the upgrade.

**Test.** `ReadersTest.aRemovalFromBeforeTheUpgradeCountsFromItsOwnTime` and the two after it, of which `soDoesOneFromBeforeTheLastSnapshot` is expected to fail.

**What has no fix.** A removal from before that snapshot, until the next commit or the upgrade. Take two catalogs that removed version 2 at 10:00 and at 12:00, and committed nothing until 13:00. Once the log has moved on, nothing in them need differ.
For 11:00, version 1 is right in the first and wrong in the second. So any answer is a guess, and only the refusal is never wrong. `--version 1` reads it.
