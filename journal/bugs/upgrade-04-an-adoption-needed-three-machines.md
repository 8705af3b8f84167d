# upgrade/04: a backup from before a conversion needed three workers to be read

**Found by** a model testing the upgrade. With two of four workers down, no query answered after a restore, though every converted chunk had a copy on a running worker.

**Cause.** Finding a forgotten switch ended as a first switch does, with three confirmed copies. That rule protects the old files, and those were gone.

**Fix.** If the version is from the backup and its old files are out of reach, `Conversion.adopt` switches to the copies that it has seen, and the healer makes the rest. From format 6 the catalog takes such a placement, for a restored version only.

**First try.** It listed every copy that was seen, and skipped the check for draining workers for any restored version. That left [operator9/04](operator9-04-a-switch-onto-drained-workers.md) open after a restore. Now a found group counts two copies at most, and one with three gets the usual checks.

**Cost.** `status` shows such a version as short of copies until the healer's next pass.

**Test.** `RestoredCatalogTest.aConvertedVersionIsFoundWithTwoMachinesDown`.
