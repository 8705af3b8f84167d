# operator9/07: an upload was acknowledged on one rack, with three up

**Found by** a model testing racks. An upload and a result were written while two racks were down. Long after those were back, the upload committed on one rack, and the result stayed there.

**Cause.** The replicator took its preferred disks whatever their racks. For files without a placement, the healer counted only machines.

**Fix.** A preferred disk gives way to a sound worker on a new rack. The healer gives a draft or a result a further copy for each rack that it lacks.

**Cost.** Such files have up to five copies until their upload or result ends.

**Test.** `RacksTest`.
