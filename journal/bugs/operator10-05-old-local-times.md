# operator10/05: old versions sorted `2024/01/05 9:00` after 10:00

**Found** by a model testing the operator's tools. A new ingest of the same text was refused.

**Cause.** The census of 0.4.0 calls these regular, so the check was left out.

**Fix.** Regular dates of that kind have a new variant, and the old one promises nothing.

**Cost.** Old versions' dates with slashes are surveyed when they are ordered.

**Tests.** `StoredTablesTest.norForItsTimesAfterSlashes`, on files that 0.4.0 wrote.
