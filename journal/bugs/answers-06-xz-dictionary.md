# answers/06: a sound xz file past the memory limit got the code for damage

**Found by** a model testing answers, from a lead of the one that tested files.

**Symptom.** A dictionary of 192 MiB gave `BAD_COMPRESSION`, where the manual says `TOO_LONG`. One of exactly 128 MiB was refused too.

**Cause.** Every exception of a decoder was taken for damage, and the limit didn't allow for the decoder's other 104 KiB. The limit's test asserted both mistakes.

**Fix.** `MemoryLimitException` gives `TOO_LONG`, and the limit is now on the dictionary.

**Cost.** None. **Test.** `SourceLimitsTest.theMemoryToUnpackXz`.
