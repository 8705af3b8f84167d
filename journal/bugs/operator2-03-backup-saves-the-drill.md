# operator2/03: `catalog backup` saved a drill's catalog over the live one's backup

**Found by** a model testing the operator's tools.

**How it showed.** A backup was being tried out on spare machines, one of which had once had a voter and was still in a live node's settings. With those settings, 7 of 8 backups exited 0 and held the drill's catalog.

**Cause.** The fix of [catalog/01](catalog-01-drill-on-a-former-voters-machine.md) trusted any leader if the process had no witness, and a command has none.

**Fix.** Such a process is taken to be in epoch 0, so it follows a restored catalog only if most of the addresses in its settings are that one's voters. A drill is always restored. `replace` first finds its own catalog, and asks only those voters.
Asking the other addresses for a rival, as the report suggested, would fail just when the live catalog is down.

**Cost.** Once a catalog has been restored, commands and new nodes need settings that name most of its present voters. The error says so.

**Left.** `catalog status` can still list the drill's voters, and a drill that has stopped or has the first format shows no epoch.

**Test.** `ClusterIdentityTest.aBackupThatIsTriedOutWhereAVoterOnceWasIsNotFollowed`.
