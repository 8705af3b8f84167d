# A target with many files could not be listed

**Found by** a tester of 0.6.0.

**How it showed.** With 105,000 names in a folder a restore was refused as too large. With 300,000 in a slow store it never ended.

**Cause.** A listing came in 16 parts, each in one message and one deadline.

**Fix.** Each call lists one page, and only 64 bits of each name are kept. For a few files nothing is listed.

**Test.** `FolderBackupTest.aFolderIsListedInPages…`.

**Cost.** A client reads its folder once for each 20,000 names.
