# A shorter full check

**Problem.** `.ci/run` took 72 minutes of the 90 allowed. Maven starts a module only when those below it have passed their tests, so 32 cores mostly waited for one chain: `tree`, `formats`, `query`, `reference` (19 minutes), `cli`, `checker`, `bench`.

| Design | Minutes |
|---|---|
| Every part in turn | 62 to 72 |
| The linters beside the consensus tests; then `mvn verify` beside the narrower vectors and the clients | 40 to the end of `reference`, with three modules to go |
| The modules installed first, and then verified in three lanes | 23; 25.5 beside other work, at a load of 60 to 190 |

We considered a copy of the checkout for each lane, with `-Dtest` patterns. A test class that no pattern matched would then be dropped in silence, and the corpus is found by a relative path.
`checker` and `bench` still run last, since they start nodes as processes and break them.
