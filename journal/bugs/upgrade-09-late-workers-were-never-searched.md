# upgrade/09: converted files on workers that started late were never found

**Found by** a model testing the upgrade. After a restore, three workers that the backup didn't list started 20 s late. They had the converted version, which stayed unreadable until the coordinators were restarted.

**Cause.** The search for forgotten switches was done once in each epoch, as soon as every listed worker had answered.

**Fix.** `Conversions` remembers which disks it has searched. When those change it searches again, without its usual rest after a failure. We also keyed the cache of manifests by the version's record, since a restored catalog may compact anew under the same ID. That part has no test.

**Cost.** In a cluster that was ever restored, one more survey whenever a worker joins, dies or returns.

**Test.** `RestoredCatalogTest.andOnWorkersThatRegisterAfterTheFirstSearch`.
