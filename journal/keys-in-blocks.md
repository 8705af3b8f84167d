# Keys in blocks, and groups left unsorted

Figures are from four vCPUs of an AMD EPYC VM (Zen 5) at a load of 60 to 160, where one run can differ from the next by a third. Unless they say otherwise they are CPU ms a GB on one thread,
with four workers in one process and no network. Both builds were loaded into one JVM and run in turn: the median of seven, after eight to warm up. Their answers were equal.
*Events* is 2 million in the shape of JSONBench's, where 100 ms a GB is 47 ns a row. The rest are from `bench analysts`, sets 1 and 2, on 200 MB.

## The problem

[A key cost about 150 ns](one-shuffle.md#what-is-left-in-order), where C needs 17 to 25 on decoded arrays, and the target was twice the speed of DuckDB, which was 3 to 6 times as fast.
**That is missed by far.** Ids that are digits now cost half, and other strings a fifth less.

**The roofline**, estimated from profiles, for a 32-byte id that crosses the exchange is higher than C's figure: 10 ns to spell it, 5 to 7 for each of two numberings (measured alone), about 4 for each of three hashes,
and 15 for four copies. That is 50 ns. The network then adds about 3 ns a byte, or 80 a row with four workers, which a peer in one process doesn't pay.

## The design

| Change | Why |
|---|---|
| A column's values go through one block of 512 (`Numbering`), and strings are only pointed at (`StringSink.addAll`) | A tile's keys were copied into a list, and the new ones again into the table |
| A key is copied and compared as one vector (`FewBytes`), and only a repeat is compared | Four overlapping words took eight bounds checks, and a branch at 32 bytes |
| A string of 8 to 18 digits is a word, as is a number of that size | Such ids are stored as integers, and were spelled, hashed and kept as bytes |
| Counts, sums and further groupings see groups unsorted. A listing first finds the rows that can win, ties included, and sorts only those (`DriverFrame`) | Every group was sorted by its key, even to count them |
| A task's table is cleared and used again, by later tasks too | It was grown from nothing for each run |
| An index that found under an eighth of its values twice takes all for new in its next seven fills | The merge finds the repeats anyway |
| A row leaves out the start that it shares with the one before it (`SentRows`), and a key's length takes one byte for four | Prefixes of ids, and first keys with few values, were sent in each row |
| Respelling a JSON number keeps its column's numbers | A distinct count of numeric ids spelled each, and parsed it again |
| Digests: times get their magnitudes by one multiplication, few groups take larger batches, and a small one weighs 56 bytes for 200 | Medians by 600,000 keys made 588 partitions |

## What it gained

All but the sent rows, the larger batches and the weights, against the commit before:

| | Before | After | | Before | After |
|---|---|---|---|---|---|
| `top-answerers` (digits) | 144 (99–154) | 68 (49–79) | events: distinct | 383 (353–409) | 303 (283–310) |
| `active-users` (digits) | 100 (69–114) | 48 (35–57) | top ten | 459 (433–503) | 366 (323–446) |
| `answers-in-a-tag` (digits) | 86 (62–92) | 46 (35–49) | J2 | 650 (481–671) | 532 (470–561) |
| `github/daily-users` | 617 (552–673) | 382 (289–438) | J5 | 113 (106–125) | 97 (87–104) |
| `most-referenced` | 711 (647–771) | 547 (352–558) | distinct times | 201 (186–214) | 173 (147–181) |
| `distinct-orcids` | 204 (197–258) | 170 (147–180) | median by 15 keys | 91 (80–95) | 79 (75–82) |
| `citing-a-journal` | 319 (229–331) | 254 (187–268) | median by user | 1,560 (1,531–1,638) | 1,167 (1,088–1,353) |
| `mail-domains` | 179 (130–209) | 162 (123–191) | `stargazers-who-push` | 381 (355–405) | 356 (293–372) |

| By itself | |
|---|---|
| Blocks, cleared tables and no sort | half the allocation (300 bytes a row to 160), and no gain in time on strings that separate runs could tell from the noise |
| Vectors, pointing at strings, comparing only repeats | a fifth: distinct events 356 to 286, `most-referenced` 629 to 493 |
| Digits as words | the first three rows above, nearly all; their rows are 40 to 44% smaller |
| Larger batches | `median-reply-delay` 144 (100–167) to 114 (96–136) |
| Lighter digests, with sent rows | nothing in one process: 1,209 and 1,227 |
| Sent rows, before they used vectors | **cost** 24 ns a row of distinct events and 55 of J2, with no network to gain on |

Not finding repeats, and tables that outlive a task, weren't measured alone. "Distinct times" above has mostly those.

**Through a real cluster,** with all the changes: four workers on the four cores, started afresh without a warm-up for each build in turn, three times. Each figure is the workers' CPU ms a query,
the mean of five after six, without reuse. Answers were equal. Tests shared the cores during most runs, so the waits, which differed threefold within one build, say nothing.
Whether `SentRows` pays for itself on loopback wasn't measured.

| | Before | After |
|---|---|---|
| `crossref/most-referenced` | 1,152; 826; 776 | 686; 714; 554 |
| `stack-exchange/top-answerers` | 344; 310; 194 | 144; 154; 170 |
| `github/daily-users` | 924; 790; 690 | 568; 748; 514 |
| `events/J2` | 2,686; 2,464; 2,126 | 1,996; 2,756; 1,906 |
| `events/top10` | 2,010; 1,574; 1,594 | 1,316; 1,836; 1,080 |

## Why real processes cost more

Before these changes, four workers on four busy cores took 500 ns a row for distinct events, against 120 to 180 in one process, and `bench keys`' `daily-users` took 1.25 µs of task time a post.
A worker's profile over three such queries, each after five runs and with no warm-up: scanning and grouping 36%, merging 17%, Netty and TLS 16%, the compiler still 15%, the collector 5%, serving runs 4%.
So about half isn't the engine's own work, and that half ran 1.5 to 2 times as slowly as alone, we suppose since nine processes share the caches.
We found no single fault, and didn't profile `daily-users` itself.

## Wrong guesses

- That allocation was the cost. Halving it changed nothing.
- That numbering could be faster. Alone, on 12,000 keys and 65,536 slots, in ns a key for unique, Zipf, half new and 15 keys: as it is 6.8, 6.1, 5.7 and 3.8; with a branch 4.2, 7.3, 7.8 and 2.2;
  looking first and inserting only the misses 7.9, 7.4, 5.8 and 3.8; hashing in a loop of its own 6.7, 6.2, 5.8 and 4.1. In the engine it takes 11, and a pass that touched the slots first gained nothing.
- That only a listing's reader cares for a group's row. Of several checks that fail, the earliest row gives the error, so a failing check still sorts all groups. `ExchangeTest` caught it.

## What is left, in order

1. **Send fewer rows.** A run covers some 12,000 keys, so of 2 million events 1.5 million rows are written for 620,000 groups. A table that a worker's tasks share would halve that,
   but attempts that lose must not count. For distinct values a row that comes twice does no harm, so start there.
2. Writing a run is a quarter of the time. It gathers each row from seven arrays in the order of the buckets. A table that holds finished rows would only copy them.
3. A long key is still hashed three times, at about 4% each. Once needs the exchange's seed in the table.
4. Dates and other keys of 8 to 15 bytes are long values, and a first key with few values is hashed again for each row that is merged.
5. A median by many keys still has an object for each group in each task, and costs three times a count.
6. For a top few by count, the total of rows is what forces every key's bytes across the network. Hashes alone would find the winners.

DuckDB's and ClickHouse's sources weren't read for this.
