# catalog4/04: a drill's refused node stopped the live catalog later, through an empty voter

**Found by** a model testing the catalog.

**How it showed.** A drill's coordinator called a voter that had just started on an empty disk. When the other four restarted, long after, every request got `CATALOG_ROLLED_BACK`.

**Cause.** A voter that has applied nothing can't tell a stranger. It kept the testimony for good, its votes carried it, and the leader heard it unchecked.

**Fix.** `Objection` keeps the furthest testimony for each list of voters, and leaves out strangers whenever it is asked. Checking only at the hearing would have let a stranger's later epoch hide a real witness.

**Cost.** None.

**Test.** `StrangersTest`.
