# operator10/07: a coordinator of 0.4.0 dropped a table's codes

**Found** by a model testing the operator's tools. An append through it turned five ids into three, for good.

**Cause.** The columns followed the manifest's old fields under the old version, so 0.4.0 passed over them.

**Fix.** Such a manifest has version 4.

**Cost.** While releases are mixed, a node of 0.4.0 refuses new tables.

**Tests.** `StoredTablesTest.aManifestWithCodesHasAVersionOfItsOwn`.
