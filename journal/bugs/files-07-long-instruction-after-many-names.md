# files/07: a long processing instruction after many names failed the ingest

**Found by** a model testing files.

**Symptom.** 69,000 distinct names and then an instruction of 262,145 bytes: `INTERNAL`, with an index out of bounds.

**Cause.** `TokenSink.content` looked up a label's kind after opening its node. Opening may replace the table of labels, and with it the IDs.

**Fix.** It reads the kind first. **Cost.** None.

**Test.** `SourceLimitsTest.aLongInstructionMayFollowManyNames`.
