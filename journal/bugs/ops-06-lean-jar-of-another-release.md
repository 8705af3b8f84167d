# operator4, a lead: the launcher could run another release's lean jar

**Found by** a model reading the launcher while testing the operator's tools.

**How it showed.** An older archive that is unpacked at a used path would run the newer one's `query`, `rm` and `ingest`.

**Cause.** The cache was named by the path, and renewed only for a jar with a later mtime. An archive keeps its files' mtimes.

**Fix.** The cache's name also has the jar's size, mtime and ctime.

**Cost.** One `stat` for each command of a release. Each unpacking leaves a folder under `~/.cache/spinecut`.

**Test.** `LaunchScriptTest.anOlderReleaseAtTheSamePathGetsNoJarOfTheNewer`.
