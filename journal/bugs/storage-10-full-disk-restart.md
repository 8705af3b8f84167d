# A node on a full disk could not start

`storage/10`, found by a model testing storage.

**How it showed.** A worker whose disk was full to the last block exited with `BAD_CONFIGURATION`, so its copies were out of reach, and `rm` could not free it.

**Cause.** Each start unpacked zstd and LZ4 into the node's folder, and deleted them again.

**Fix.** They stay in `native/`, and are written only if they differ from those in the jar. Falling back to the system's temporary folder would have loaded native
code from a place that others can write.

**Cost.** About 1 MB in each node's folder. The first start of a release with other libraries still needs that much room.

**Test.** `NativeCodecsTest.aSecondStartWritesNothingButReplacesWhatIsDamaged`.
