# Boolean scans on links

Times are task ms a GB of XML (75 million rows), on one thread of a shared 32-vCPU EPYC VM with AVX-512, at a load of 40 to 100.
The same work varied by half between runs, so compare only within a table.

## The problem

Q1, Q2 and Q4 cost 130 to 160 on a random tree, where copying and checking their 16 bits a row cost 23 to 29. By the profile:

| `random` | Copy and check | Compare planes | The scan | The rest |
|---|---|---|---|---|
| Q1 | 23 | 4 | 60 | 40 |
| Q2 | 26 | 4 | 55 | 49 |
| Q4 | 29 | 6 | 73 | 52 |

A [scan on parentheses](scans-by-words.md) moved its marks there, paired each word in rounds, joined the words and moved the result back.
Any scalar pass over the parentheses costs 3 to 5, so no tuning of that could get under about 20. The sparse scan of Q2 took 40 ns a mark, in branches that
can't be predicted. [Another order of rows](row-order.md) has quicker scans, but every operator would have to know of it.

## The design

Two bits a row give the same shape in the space of rows: *has a child*, and *has a next sibling*. A row with both has to be remembered, and a row with
neither returns to the last one remembered. So those two kinds are brackets, and any other row leads straight to the next.

| | Parentheses | Links |
|---|---|---|
| rows in a word | 32 | 64 |
| brackets a row: random tree, balanced tree, chain | 2, 2, 2 | 0.5, 0.4, 0 |
| marks have to be moved | there and back | no |
| sibling axes | a loop over rows | the same scan as children and parents |

A row's children are its first child and that one's later siblings, and its descendants are the rest of its first child's level. So four kernels
serve six axes. The backward ones run on mirrored words, which makes each round one addition, where smearing a bit back took six steps.

The second bit needs the pairing, so it is stored, and the first with it. They are ordinary sets of rows, which on a chain take no bytes.
The parentheses stay, since depths, views and export need them and can't be had from the links without a stack.

## What it gained

`bench designs row-order`, ns a row with the tile in the cache, before and after. The two runs were made apart, and the sums, which didn't change, were a third slower in the second.

| | Parent | Ancestor | Descendant | Sibling, after |
|---|---|---|---|---|
| balanced | 0.55 → 0.31 | 0.36 → 0.18 | 0.55 → 0.21 | 0.30 |
| random | 1.04 → 0.36 | 0.52 → 0.24 | 1.19 → 0.33 | 0.34 |
| caterpillar | 0.33 → 0.22 | 0.23 → 0.11 | 0.23 → 0.14 | |
| `threads` | 1.41 → 0.26 | 0.42 → 0.15 | 1.09 → 0.20 | |

Held to AVX2, both builds side by side, Q1, Q2 and Q4 on `random` went from 180, 163 and 177 to 133, 121 and 119.

| Smaller change | Gain |
|---|---|
| the top of the stack of bits in a register | 1.6 of a parent scan's 29 |
| planes compared with one bound, or for equality, two vectors at a time | 4.3 → 2.6 for 11 planes; 8.7 → 4.8 on AVX2 |
| sums over children as differences of a running sum over only those children, where each parent's come in one run | M4 32 → 13, W2 28 → 19 |
| `.//a/b` as `.//b[parent::a]` where the start is no `a`: a scan of a mask for one of numbers | T5 45 → 28 |

## Not scanning at all

On a deep document one marked row settles a scan of ancestors for every tile below it, and a scan of descendants for every tile above. So a piece
is visited in the direction in which its answer spreads, and a settled tile reads only its names. On the chain Q2 went from 68 to 14, and Q4 from 73 to 25.
Marks on rows without siblings need no pairing either, which took Q1 there from 75 to 58.

## Against the release

These runs also have [the bounds on sums](bounds-on-sums.md). Three of the scans have since gone over [to hops](scans-by-hops.md).

| | Q1 | Q2 | Q3 | Q4 | Q5 | Q6 |
|---|---|---|---|---|---|---|
| balanced, release 0.1.0 | 109, 138, 134 | 104, 110, 85 | 257, 288, 288 | 81, 112, 102 | 362, 388, 393 | 470, 437, 464 |
| random, release 0.1.0 | 173, 184, 169 | 116, 124, 114 | 288, 212, 295 | 136, 141, 149 | 432, 410, 398 | 387, 401, 308 |
| chain, release 0.1.0 | 94, 88, 83 | 85, 83, 53 | 197, 183, 119 | 68, 87, 65 | 155, 224, 157 | 396, 366, 248 |
| caterpillar, release 0.1.0 | 95, 106, 95 | 97, 78, 92 | 192, 151, 173 | 95, 82, 96 | 236, 178, 266 | 332, 355, 344 |
| balanced, now | 102, 100, 65 | 96, 82, 58 | 104, 64, 64 | 104, 89, 84 | 400, 362, 276 | 375, 364, 324 |
| random, now | 86, 80, 93 | 68, 81, 76 | 35, 40, 37 | 81, 84, 89 | 372, 387, 349 | 395, 356, 342 |
| chain, now | 58, 60, 39 | 16, 22, 25 | 27, 36, 36 | 26, 27, 26 | 91, 141, 57 | 227, 325, 236 |
| caterpillar, now | 75, 76, 76 | 26, 24, 24 | 32, 32, 40 | 34, 36, 38 | 173, 105, 72 | 317, 308, 304 |

## What it costs

| | Plain shapes | Realistic schemas |
|---|---|---|
| stored size | 1.12 times; 1.00 on a chain | at most 1.02 times |
| share of ingest's profile | 2 to 3% | 0.1 to 0.6% |

A tile gets no links if they might add more than a fifth to it, as for bare names with no values. Such tiles, those stored before, and the unfolded
and expanded views work the links out, which takes the old pairing first. On `random` that made Q1, Q2 and Q4 take 1.5, 1.35 and 0.9 times what they did,
and on the caterpillar 0.8 to 0.9. Its joining loop has since lost three of its four reversals, which wasn't timed. We took that over keeping two sets of scans.

## What failed

**Sums on links.** A sum over ancestors or descendants is a running sum less a correction that changes only at brackets. So we took the running sum in vectors,
ran the stack on half of the rows, and spread the corrections back. On `random` that was 118 against about 87 for ancestors, and level for descendants.
The three passes in vectors cost 0.6 ns a row, not the 0.35 that we had counted, and the shorter stack loop became a chain of dependent steps.

**Interleaving the stack loop.** It takes 1.3 ns a row on a random tree, 0.6 on a chain, and 0.8 if its loads never meet its stores.
We took that for latency and ran four stretches side by side: 2.3. The processor seems to be guessing wrongly which store a load will meet.

| Also tried | Result |
|---|---|
| as many rounds for each vector of words as the last one took, so that loops end predictably | 1.4 better on `random`, 2.3 worse on a comb |
| touching a section's pages, or the next tile's, before copying | 3 to 40% slower |
| a sum on every row in place of the forest of a dense selection | about 8% on T5 and T9, within the noise |

Each row's parent's label as planes would spare Q1 its scan. With the links that is 21 bits a row, past 1.25 times the release's size, and it wasn't built.

## What is left

Q1 on `random` is now about 83: 30 to copy and check, 22 for the scan, 6 for planes and 25 for masks and operators. So it is within three times of reading its bytes.
Sums and folds on bushy trees gained nothing: see [the row order](row-order.md).
