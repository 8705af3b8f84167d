# storage9/02: a restore listed segments that had been kept for an earlier backup

**Found by** a model testing the fix for [backups/01](backups-01-keep-1-spoiled-a-backup.md), which caused it. After three backups under `keep 1`, it restored the newest. Every version was whole, but `status` said for good that chunks had no copy, named no version, and a drain didn't end.

**Cause.** The backup had the record of what was kept for the first one. The next append had freed those segments. No listed version names them, so no user could remove them.

**Fix.** A restore lets go of all that was kept for earlier backups.

An accepted loss did so too, and thereby spoiled the only backups that there were. That was a lead. It now keeps them. If the lost entries had freed some, by `rm`, `keep` or an ingest, that command has to be run again (`BackedUpVersionsTest.anAcceptedLossSpoilsNoBackup`).

**Cost.** Once a backup has been restored, the one before it may list a version without files. Try the older of two first.

**Tests.** `RestoredCatalogTest.underKeepOneTheLastTwoBackupsStayReadable` had these very steps, but didn't look at the health. It does now, and `SharingSchedule` requires that lost chunks always have a version to name.
