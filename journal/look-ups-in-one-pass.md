# Look-ups in one pass

**Problem.** All six look-ups of `bench analysts` sets 1 and 2 took 4 or 6 supersteps for one row. A page in document order counts its rows by tile in one pass, and reads
those that are first in the next. A node with children took two more, for the start of its text. The later passes go to few workers, but each is a round trip and a wait in a busy worker's queue.

| Option | Verdict |
|---|---|
| Every task lists its first 1,000 rows | Not built: an unselective query would read a thousand rows from each chunk |
| A listing beside the count, which gives up past a few rows | Not built. Its columns would choose the view of every tile, and its scans would be summarized everywhere, before it knew that it was in vain |
| **A piece counts, and then sweeps again over just the tiles that have its rows, if those are few** | Built: `EarlyPage` |

The driver stops if it has as many rows as were counted, so no task has to say that it gave up. *Few* is 1,024 ÷ the number of chunks, from 2 to 64, so that
what is read in vain is about one more page, or two rows a task. A task drops rows that average over 4,000 characters for each one allowed.
The plan has the listing only if that adds no pass and no summary across pieces. A look-up that returns `ancestor::thread/@list` still takes two passes where threads span chunks.

**Gain.** One thread, 200 MB, chunks of 32 MiB. CPU time was the same within the noise, so the gain is in round trips. It wasn't timed on a cluster.

| Query | Passes before | After |
|---|---|---|
| the six look-ups | 2 | 1 |
| `//PubmedArticle[.//PMID = …]`, as a node | 4 | 1 |
| `/posts/row[@Score = max(/posts/row/@Score)]/@Id` | 3 | 2 |
| ten rows in order of date, with the default page of 1,000 | 2 | 1 |
| a page of 575 rows | 2 | 2 |

At first it took each tile's count from the scan that ranks a page. Taking it from the sink that counts the result serves sorted pages too.

**A mistake.** The unused listing made a page's scans over ancestors look wanted everywhere, and `FewNodesTest` failed on the bytes read. `Confines` now leaves it out.

**Whole string values** of elements with children took a pass to see whether they overlap too much. No document of up to 14 levels can fail that check, so there it is left out:
`avg(//Abstract/count(tokenize(.)))` lost a pass of 415 ms a GB.
