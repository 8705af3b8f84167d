# storage9/07: lists that 0.4.0 stored were refused for memory

**Found by** a model testing the fix of libs/01, which caused it. No release has it.

**Symptom.** 70,000 rows of 512 small integers got `TOO_LONG` from a coordinator of 2 GiB.

**Cause.** A listed value reserved 32 bytes beside twice its page. That figure came from a file whose pages were counted in it already. Lists of integers and of short strings measured about 10.

**Fix.** It reserves 16.

**Cost.** None. Larger row groups are still refused, as libs/01b.

**Test.** `ParquetMemoryTest` bounds the reservation for `lists-after-blanks`.
