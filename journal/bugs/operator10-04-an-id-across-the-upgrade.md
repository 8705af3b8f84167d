# operator10/04: the same table under its old ID is refused

**Found** by a model testing the operator's tools. After the upgrade, a repeat got `SOURCE_CHANGED`.

**Cause.** An ID knows a table by its converted text, and some tables now convert differently.

**Fix.** None was tried, and one is left to try. 0.4.0 kept no digest of the file, so a comparison needs its whole conversion kept beside the new one. Nothing is lost or doubled, and the message names the stored version.

To compare the two texts loosely wouldn't do, since seconds against nanoseconds and added columns would let another file pass under the ID.

**Cost.** None.

**Tests.** `TablesTest.andByTheTextThatTheLastReleaseMadeOfIt`, which is expected to fail.
