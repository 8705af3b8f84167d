# operator4, two leads: `status` counted a converted version twice, and cut its list short in silence

**Found by** a model testing the operator's tools, which saw "8 versions" for 4. The second was a lead from reading.

**Cause.** It counted placements, and a converted version has two while its old files are held. The list of versions that are out of reach ended at 100, and nothing said so.

**Fix.** `Backlog.versions` gives one placement for each version. The reply has `moreUnavailableVersions`, and the command prints a line for it.

**Cost.** None.

**Tests.** `ConversionTest.aQueryAndAnExportKeepTheFilesThatTheyBeganWith` and `ClusterStatusTest.itSaysWhenMoreVersionsAreOutOfReachThanItNames`.
