# answers2/04: a long `substring` of an element took 50 times as long on a chain

**Found by** a model testing the answers.

**How it showed.** `count(//a[contains(substring(., 1, 20000), 'text')])` took 5.1 s on a chain of 600,000 elements, and 0.1 s on a balanced tree.

**Cause.** On a chain every element's value is long, and `TextChanges.skip` stepped through 20,000 characters for each, one at a time.

**Fix.** It counts characters a vector at a time. On 300,000 elements in one process, on a busy machine, the chain went from 1,810 ms of CPU to 290, against about 100 for the balanced tree.
A word at a time gave 950. Applying the limit on overlap, as the finder suggested, would have refused queries that the release answers.

**Cost.** None. The work still grows with the length asked for, up to 65,535 characters for each element.

**Test.** `TextChangesTest.longTextsAreCutBetweenCharacters` checks the results. `TextChangesWorkTest` counts the branches that a long cut takes.
