# `query -o parquet` exited with 70

The command converts Arrow to Parquet itself, and Arrow needs `java.nio` opened. The launcher gave that flag to `eval` and the nodes, but not to client commands. Every test of the format ran in a JVM that had it.

Client commands now get it. `test_launcher.py` runs the real launcher, and failed without the fix.

## The fast start was lost too

Since Parquet came, the launcher's cache of classes was never made. `Training` runs on the small jar, where verifying `RemoteRows` loaded `ArrowToParquet`, which isn't there. The launcher hides that failure, and ran every command on the whole class path.

`RemoteRows` now only calls a static method of that class, which the verifier needn't load, and the launcher gives the whole class path to a command that names Parquet. `test_launcher.py` checks that `Main` comes from the cache, and runs the client commands on the small jar.

A small `query` on four busy vCPUs, as the mean of five, three times in turn: 372 (the cluster's first queries), 164 and 151 ms with the cache, and 362, 384 and 439 without.
