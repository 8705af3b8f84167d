# storage/04: a commit that named another source's checksum got the old version

**Found by** a model testing storage.

**Symptom.** Tuesday's file under Monday's ID, committed with Tuesday's `sourceCrc32c`: 201, and Monday's version. Also, a range could bring another DTD than the one that its upload was begun with.

**Cause.** `Uploads.commit` compared the checksum only on its way to making a version. It has three other ways to return one: the ID has committed already, a rival commits meanwhile,
or the catalog hands back a rival's. Nothing compared a range's DTD with `dtdCrc32c`.

**Fix.** The comparison is made once more, on whatever version is about to be returned. One from 0.1.0 has no checksum, so a commit that names one is refused, and pointed to a whole `PUT`.
A range's DTD, or the lack of one, must match `dtdCrc32c`. The lack is checked only once the prolog has been read, because the Java client probes for compression with 32 bytes and no DTD.

**Cost.** A client that sent `dtdBytes` without `dtdCrc32c`, against the manual, is now refused.

**Tests.** `RivalRequestsTest.aCommitNeverReturnsTheVersionOfAnotherSource` and `theFirstRangeBringsTheDtdThatTheUploadWasBegunWith`. The fault checker's `Twins` used to stop at the first commit that succeeded, and now tries both checksums.
