# libs/16: no voter started under a path with an emoji

**Cause.** RocksDB reads paths in JNI's modified UTF-8, which spells characters past U+FFFF unlike the file system. The error blamed the folder.

**Fix.** Such a `dir` is refused for a catalog node, with the reason. A link from a plain path elsewhere would work, but would put a voter's state in two places.

**Test.** `NodeConfigTest.aFolderThatRocksDbCannotOpenIsRefusedWithTheReason`.
