# storage/01: one file's bytes were parsed with another file's prolog

**Found by** a model testing storage.

**Symptom.** Two files that differ only in an entity's value, sent at once under one ID. The version had one file's length and checksum, and the other's value in 83% of its rows.

**Cause.** A range was parsed with the prolog of whichever request had the first of the random names. The checksum covers the slices' bytes, but not the prolog that gave them meaning.

**Fix.** `SavedWork.of` groups an upload's requests by the SHA-256 of their prolog, joins slices only within a group, and takes the group that has come farthest.
A chain's first slice holds the prolog's own bytes, so a version is now what its bytes parse to, and the checksum says which bytes those are.

Fixing the digest in the catalog at the first save would also work, but it needs a conditional write, and so a new catalog format. The checkpoints already had each request's prolog,
so this way also covers uploads that the last release left open.

**Cost.** A digest for each request's first checkpoint. It is cached, where the prolog used to be parsed for every status.

**Tests.** `RivalRequestsTest.aRangeIsReadWithThePrologOfTheSourceThatItContinues`. The fault checker's `Twins` now sends files that differ only in an entity.
