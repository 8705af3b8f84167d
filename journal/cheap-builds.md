# Cheap builds

## The problem

On 30 machines a build took 32 to 436 s, the largest failed after ten minutes for want of room, and builds beside the busy hour overloaded the cluster ([the table](where-the-time-goes-with-projections.md#the-builds)).
The target is that all of a document's projections cost one ingest, in a heap of 256 MB. **We missed it:** a narrow one now costs half an ingest, and a join's 1.1.

## Where the time went

We profiled 79645fec on 300 MB of `certificates`, `patents` and `charities`, with three workers of 256 MB on a host that was overloaded throughout. An ingest of the first took 12 CPU s.

| Projection, with all narrow columns | Workers' CPU s | Of one worker's samples |
|---|---|---|
| `certificates` under `replaces, fingerprint` | 184 | the listing and the surveys 67%, spelling, tokenizing and sealing 14%, merging 4% |
| `//citation` under `doc-number` | 62, on cold code | surveys two fifths, the listing a quarter, spelling and tokenizing 8% |
| grants and filers, with an ancestor's path | failed | `QUERY_OUT_OF_MEMORY` |

We had blamed the text and the three copies. But the listing was the cost:

- Each column was a `serialize`, and each of those expanded the whole tile, to write one scalar.
- Two sides were one query, `for $row in (A | B), $side in tokenize(…)`. So every cell went through the parts of a row, and was picked back from there.
- Each key was grouped twice before it was sorted, to count the largest group and to compare spellings.

## The limit

The chunks have to be encoded, which no design saves. For the join above with one column, tokenizing and sealing are 18% of the samples now, and two thirds of tokenizing is the tiles' encoding.
Reading the cells, one sort and one trip over the network should cost about as much again. So we reckon that a build is at 2.5 to 3 times its limit.

## The design

| Option | Verdict |
|---|---|
| Write columns directly, with no text | Not built. Spelling and the tokenizer itself are 11% of the samples, and it would be a second way into chunks |
| One pruned `serialize` for each row | Not built. A hole would need the pruning's state in its summary, and computed columns are cells anyway |
| **`serialize` of a leaf reads its own column** (`LeafSerialization`) | Chosen. It is a local operator, so tiles are visited by their paths. JSON queries, `--into` and `nest` get it too. A user's `serialize` of XML doesn't, since it needs the namespaces in scope |
| **One plain listing for each side** | Chosen. The side's digit is a sort key, so their runs merge like any others |
| A range partition from sampled splitters | Not built. It would be a fourth shuffle, and the bounds of the sorted runs' blocks are already such a sample, at no pass |
| **The last merge feeds the chunk's text** (`KeyRange`) | Chosen. The sorted table is never written. A range starts one block early, which gives it the key of the group that it continues |
| **Group sizes are counted while spelling** (`GroupSizes`) | Chosen. Keys are grouped beforehand only if they may be times, or are numbers that print otherwise |
| **One copy of the runs, on the worker that made them** | Chosen. A loss starts the build again. They are nobody's stored results, and may take half of the free disk |
| Merges on the results' own threads | Rejected. One that paused for queries would hold up a user's sort. They are tasks of the build, on the ingest's threads |

A chunk has 4 to 12 MB of rows, four to a core at most, where an ingest's has from 1 MB. Rows are made and sorted with a pause every 256 to 1,024, and merged and spelled with one at each.
A fault used to rest a build for four times as long as it had run, which is why the failed one was never tried again. It now waits 2 s, doubling.

## Figures

59826deb, which has narrow columns and the old builder, in turn with 3927879d, three times each. A quiet VM of 32 vCPUs (AMD EPYC), four workers of two threads, 500 MB a document.
Each cell is the workers' CPU s, compiling included, as the least and the greatest. Each cluster did everything twice.

| | Rows | Before, first time | Second | Now, first time | Second |
|---|---|---|---|---|---|
| ingest of `certificates` | | 16–17 | 13–15 | 16–17 | 13 |
| `replaces, fingerprint`, one column | 1.2 million | 112–121 | 47–53 | 42–45 | **14–15** |
| the key's `fingerprint`, one column | 0.6 million | 19–22 | 12–15 | 11–12 | **7.5–7.8** |
| `subject/common_name`, one column | 0.6 million | 16–19 | 11–14 | 9–11 | **5.8–6.9** |
| ingest of `patents` | | 14–15 | 11–13 | 14–15 | 11–13 |
| `//citation[category]` | 1.1 million | 20–23 | 12–15 | 11–12 | **6.8–7.6** |

So the three of `certificates` cost 2.1 to 2.4 ingests, where they cost 5.4 to 5.9. We didn't time the changes apart. The join's gain of 3.4 against the others' 2 is the listing by side.

On the overloaded host, 1.5 GB of `certificates` with all narrow columns on both sides (816 MB stored) was built in heaps of 256 MB, in 306 CPU s. The grants with two named columns, which we hadn't tried before, take 7 CPU s on 300 MB.

A count on that document, asked five times a second, waited 25 ms at the median and 46 at worst. Beside one narrow build of 7 s it waited 30 and 58. That is one run, on five cores.

We killed the coordinator of a build while it wrote chunks. Another had built the projection 55 s later. The first one's runs were gone after five minutes and its drafts after ten, when their leases ended.

## What is left

The profile of the join on 1.5 GB is flat. Zstandard, in three of these rows, is 21%.

| Of the samples | |
|---|---|
| making the cells, and the surveys | 23% |
| sorting and packing the runs | 13% |
| a round of merges before the last, which more than a few hundred runs need | 14% |
| the last merge and spelling | 13% |
| tokenizing and sealing | 18% |
| calls and files | 16% |

- A row has its key three times: in its sort key, as written, and as a column. The second could go, if groups were told apart by the sort key. We reckon that at a tenth.
- A named column takes three or four passes of survey. The census could answer most.
- Each column that isn't a leaf still expands its tile for itself.
- Three automatic builds run at once, because a build's passes leave workers idle. That is reasoned, and not measured.
- The exchange has no interface yet, and `--into`, sorted results and `nest` have their shuffles as before. A sorted `--into` could read `KeyRange`s as it is.
