# Where the heaviest groupings' time goes

**Problem.** The busy hour's p99 on 30 machines was 4.8 s, where the target is 250 ms, and [its slowest forms](240-machines.md#each-form-alone) group by millions of keys.
On events, the best peer takes 0.27 to 0.32 of our wait at the least, and 0.63 to 0.70 in the mean, where the targets are 1 and 2. **Both are still missed. This is a profile, and nothing was changed.**

**Method.** 61857593 with four workers in one process and no network, on 200 MB a document and 4 million events (1.9 GB). A cost is the thread's CPU ms a GB, the best of four or more runs in one JVM.
The host's load was two to three times its cores, so a cost may be off twofold, and the shares are the safer figures. Those count only samples with the query's Java frames.
zstd's native code doesn't show in them, so its [36 to 145 ns a row](what-a-shuffled-key-costs.md#compressing-rows) are probably left out.

| Form | Cost | Reading and numbering keys | Hashing for buckets, and writing runs | Serving and merging runs |
|---|---|---|---|---|
| `discogs/common-track-titles` | 1,069 | 23% | 31% | 36% |
| events, J2 | 548 | 25% | 16% | 54% |
| `mastodon/largest-servers` | 419 | 55% | 6% | 20% |
| `changesets/newcomers-a-year` | 158 | 37%, with its totals | 17% | 30% |

Among the other heavy forms without joins are `crossref/most-referenced` at 581, the events' top ten at 299, `legal-entities/distinct-names` at 278 (on the build with [a page's cells](cells-of-a-page.md)),
the events' distinct count at 258, and `github/daily-users` at 255.

**Beside the floor.** An event costs 123 ns for the distinct count, 143 for the top ten and 262 for J2, before the network. This design's [roofline](what-a-shuffled-key-costs.md#the-problem) for one such key is about 70.

- In three of the four, the exchange takes from a half to seven tenths, even with no network. A peer in one process doesn't write its keys as rows and parse them again.
- Choosing the top ten is under 7% of `common-track-titles`, so a faster ranking would gain little.
- `largest-servers` computes and numbers its first key twice: for the groups (19%), and for the pairs of its distinct count (17%). Taking the groups from the pairs would save the first. That wasn't built.
- Changing the case of ASCII letters is 10% of `distinct-names`, and its partitions' tasks are 57%.

[Columns in the exchange](rows-as-columns.md) and [late columns](late-columns.md) followed from this.
