# Strings that are compared without being read

**The problem.** A string column had a dictionary only if each value came twice on average. Authors, ids and hashes don't, so `[author = 'u20']`
decompressed the column and called a Java predicate for each row: 165 ms of task time a GB, where a filter on an integer took 50. A look-up by UUID cost the same.

**The roofline.** A GB of comments has 2.9 million. One core copies and checks a mapped file at about 0.1 ns a byte, so reading 27 bits of each author costs 1 ms.
A look-up needs one cache line a tile.

## Options

| Option | Verdict |
|---|---|
| A sorted dictionary for every column, however skewed | counted, below: larger than the grid, and hashing and sorting cost every ingest |
| One dictionary for each piece | counted, below: 2% smaller than one for each tile. A tile could no longer be moved or read alone, and sealing would have to encode again |
| Parsers for UUIDs, hex and other known forms | reasoned: each serves one form, and none serves `u143835` or `seq_490941` |
| **A grid: for each position its own sorted alphabet, and the codes as planes** | chosen. It finds those forms by itself, and keeps their order |

The synthetic comments have 200,000 authors, skewed. A dictionary's size here is its codes, plus its entries at 27 bits each.

| Source under one dictionary | Values | Distinct | Bytes a value |
|---|---|---|---|
| 1 MB | 2,879 | 88% | 4.48 |
| 2.5 MB, a large tile | 7,198 | 84% | 4.46 |
| 8 MB, the largest piece | 23,034 | 75% | 4.39 |
| 64 MB | 184,274 | 48% | 3.73 |
| no dictionary: the grid | | | 3.39 |

So with a long tail, a piece is too small for a dictionary to help grouping either: three values in four still have to be hashed.
Columns that do repeat keep a dictionary for each tile. It is now sorted, so a range of strings is one range of codes, and its entries are a list like any other, often a grid.

A comparison with a literal is built once a query, as a `TextRange`. Equality, order and prefix are all half-open ranges of bytes, so each form implements one test.

## Result

One thread of an AMD EPYC VM with AVX-512 at a load of about 25, 256 MB of comments, median task ms a GB, this build and release 0efdcc4 in turn.
The gain includes that of fields as columns. The second column is from just before those, when a filter on an integer took 53: it shows this change by itself.

| Test | Release | This change alone | Now | Now, on AVX2 |
|---|---|---|---|---|
| `author = 'u20'`, and a sum | 165 | 51 | 7.4 | 7.2 |
| `author >= 'u5'` | 178 | 53 | 3.4 | 3.7 |
| `uuid = '…'` | 161 | 10 | 0.7 | 1.1 |
| `created >= '2023-07'`, as a grid | 196 | 55 | stored as numbers | |

On 8,000 strings in cache, in ns a string:

| Strings | Bytes | Write | `=` | Read all | Read one in 7 | `contains` |
|---|---|---|---|---|---|---|
| user names | 3.39 | 10 | 0.12 | 7.8 | 2.6 | 5.1 |
| UUIDs | 15.3 | 30 | 0.16 | 16 | 7.2 | 14 |

**Cost.** The bounds add 36 bytes to every column's header, and the Bloom filter a byte to each short string. With both, and the first layout for prose, the comments shrank from
41.3% of their source to 38.6%, and the commits from 37.3% to 34.2%. [The other page](searching-text.md#cost) has the time at ingest.

## What went wrong

- **A grid is slow to turn back into strings.** Moving a byte at a time took 11 ns for a name and 32 for a UUID, and was nearly half of a group by author. Transposing
  eight positions in words brought that to 5 and 13. While reads are few, each now gathers only its own bytes.
- The profiler blamed the vector loop before that scatter, and I rewrote the loop first. The rewrite boxed its vectors under AVX2, and was undone there.
- Reading one string of a grid still reads every position's part. That is 120 KB for 8,000 UUIDs.
- One value that is much longer than the rest, or has a zero byte, sends its tile's column to another form.
