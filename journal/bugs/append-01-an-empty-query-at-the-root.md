# append/01: the command's append at the root was refused

**Found by** the fault checker's first run with appends. `ingest --append` without `--under` got `QUERY_SYNTAX`, and so did the Java client. It was never released.

**Cause.** The client holds the root as an empty query, and sent it as `under=`. The tests until then had used HTTP directly, and left the parameter out.

**Rejected.** Reading an empty `under` as the root. A script with an unset variable would then append in the wrong place.

**Fix.** The client leaves the parameter out. **Test.** `EndToEndTest.aDocumentGrowsAtItsRootAndUnderAQuery`, and the checker's appends by command.
