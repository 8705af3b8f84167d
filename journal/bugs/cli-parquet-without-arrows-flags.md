# `query -o parquet` exited with 70

The command converts Arrow to Parquet itself, and Arrow needs `java.nio` opened. The launcher gave that flag to `eval` and the nodes, but not to client commands. Every test of the format ran in a JVM that had it.

Client commands now get it. `test_launcher.py` runs the real launcher, and failed without the fix.

## Still open

Since Parquet came, the launcher's fast start is never made. `Training` runs on the small jar, where verifying `RemoteRows` loads `ArrowToParquet`, which isn't there. The launcher hides that failure, and runs every command on the whole class path. We haven't timed what that costs.

A fix has to keep that class out of `RemoteRows`, send `-o parquet` to the whole class path, and test that `lean.aot` exists. Until then no test runs a command on the small jar, so others may lack classes too.
