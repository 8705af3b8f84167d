# A salt in place of the table of parts

## The problem, and how we knew

A cold query read 2.06 times the bytes that it needs, against a limit of 2. In `bench cold`, the pages of nearly every form were 0.5 to 1 MB more than its bytes, whatever it asked. That pointed at the synopses. In bytes a tile, in one chunk of each schema:

| | header | columns' entries | extents | table of parts |
|---|---|---|---|---|
| least and most of eight schemas | 498 to 1,070 | 936 to 1,456 | 304 to 616 | 1,016 to 8,980 |

The table ties a part to its file: a part carries its own checksum, which another file's part would bring along. Each block of a Bloom filter is a part, so the table is long.

## Options

| Option | Verdict |
|---|---|
| Move the tables out of the synopses | Not built. It spares skipped tiles, but a busy one would make another request |
| **Mix the table's digest into each part's checksum, and drop the table** | Chosen. The header holds the digest and is tied to the index. The table was only needed while older readers had to accept the same checksums |

## What it gained

`bench cold`, 61 forms on 256 MB, one run each, geometric means. The second row also has [ranges for chunks](ranges-for-chunks.md), opening in one request, and the paths of nested fields.

| | read ÷ needed | ÷ source | requests |
|---|---|---|---|
| before | 2.06 | 0.0182 | 173 |
| after | **1.71** | **0.0124** | **128** |

Forms whose needed bytes stayed the same show this change by itself, in the KB of the pages that they need. Their requests fell by about two for each of the 16 chunks, which is the opening.

| Form | Needed | Pages before | Pages after | Requests before | after |
|---|---|---|---|---|---|
| C1, a filter | 1,286 | 2,105 | 1,576 | 72 | 52 |
| C6, a look-up | 226 | 1,150 | 622 | 99 | 66 |
| G4, a look-up | 409 | 1,368 | 819 | 136 | 105 |

**Opening in one request.** The first page holds only what the index repeats, so it is checked only if it is in memory. The first read of a chunk's end is as long as the synopses and index of the chunk that the same call opened last.

## What failed

The first build wrote salted checksums into live bytes. `GridWriter` tries a grid and takes its parts back by shortening the body, which had only left spare entries in the table. The tests of stored values caught it. It now calls `discardFrom`.

## What is left of the goal of 1.2

- Whole pages are still 1.5 times the bytes. Searches for a word read 3.2 to 4.1 times their need, since their blocks are scattered. A look-up of a hash reads 1.9 to 2.6 times: it needs a header and one entry of each synopsis. Entries could be stored by name, as columns are.
- Four forms on `entities`, and T3, read 1.6 to 2.2 times their pages, so the footprint guesses wrong there. We didn't trace it.
- Versions that releases stored keep their tables, and weren't measured again.

## The look-up that seemed twice as slow

[An earlier comparison](first-gains-and-costs.md) had form G4 at twice the release's task time. We couldn't repeat that with `bench matrix --forms G4` alone, on a busy VM. In task ms a GB, the release took 1.00 and the build before this change 1.22 in one pair; another run of the release took 2.14.
After this change, in turn: the release 1.19, 0.82 and 1.11, and this build 1.20, 0.96 and 0.79. Finding a tile's extents, which chunk 4 added, is at most 12% of a profile. A run among all the other forms is still to be made.
