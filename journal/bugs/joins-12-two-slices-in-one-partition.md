# joins/12: both slices of a hot key could fall into one partition

**Found by** a model working on tables, for which `JoinsTest.noPartitionGetsAllOfAHotKey` failed once.

**Cause.** A key with 50,000 rows was cut into two slices. Partitions go by a hash whose seed is drawn for each run, so with a hundred of them the two met about once in a hundred runs. The answer was right, but one task had all of the key.

**Fix.** A hot key has at least eight slices.

**Cost.** The other side's rows of such a key are copied eight times, where it was two to seven. Not timed.

**Test.** That one, unchanged. Its failure was worked out from the sizes of the partitions, and not seen again.
