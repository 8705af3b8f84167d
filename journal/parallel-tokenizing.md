# Tokenizing in parallel, with the first error exact

Figures are from a busy 32-core AMD EPYC VM (load average 12 to 60), so only ratios within one run
mean much. Options without a figure were reasoned about and not built.

## The problem

Bytes from the middle of a file don't say whether they are markup, or the inside of a comment, a
CDATA section or a string. Yet slices must be tokenized on any worker, several uploaders must share
one file, and a refusal must name the same first error however the file was cut.

## Skim in order, tokenize anywhere

| Option | Verdict |
|---|---|
| Jump to the target size and search for a tag | wrong inside comments, CDATA and strings |
| A state machine over every byte | 430 to 1,100 MB/s: at or below the 1 GB/s that a whole upload should reach. Kept as `bench.ingest.BytewiseSkim` |
| Masks over 64-byte blocks (Vector API) | 2,600 to 5,600 MB/s, including the copy from the stream and counting lines. **Chosen** |

Both figures come from `spinecut bench ingest --size 64MB`.

XML is easier than it looks. An attribute value can't hold `<`, so outside three constructs every `<`
starts a tag, and quotes can be ignored. Only `/>` is ambiguous, and only in a tag or text with a
second `>`; that stretch alone is read again byte by byte.

**The skimmer also counts depth.** The design has workers report only unmatched opens and closes. But
a slice that doesn't know its depth can't tell text from white space after the root, or a child from
a second root, and would have to be tokenized again once the planner found out, when its bytes are
gone. Depth costs a few population counts a block.

## Several uploaders guess

An uploader guesses a boundary from a 1 MB window, with its depth unknown and its lines counted from
there. `SliceChain` accepts a slice only if the previous one ended at the same byte in the same
state, and the slice never climbed to the top level. Otherwise the range is split again from the
proven boundary, so a wrong guess costs time and nothing else. No guess was wrong on the nine shapes
in 7 ranges, or on the 19 real documents in 16 (those not in UTF-8 make none). A test forces a wrong
one, in a comment full of tags.

JSON Lines is strict, one value to a line, so that the byte after any line feed is a certain
boundary and a cut-off line is reported on that line.

## JSON's outer containers

A slice doesn't know whether the brackets open before it are objects or arrays. A stack in the
splitter would take 75 MB on a chain of 300 million items, and would have to be in every checkpoint.
Instead the tokenizer takes each entry for what it looks like, and the first one in an outer
container becomes an assumption that sealing checks. To make errors independent of the cut, a slice
that does know its container works the same way, so a missing colon is reported at the start of the
member and not at the gap. That is a slightly worse message, always the same one.

For the same reason a syntax error doesn't end an ingest: the prefix is still planned and sealed,
because an end tag gigabytes earlier may not match.

## Entities

The JDK's parser reads the DTD, once, and workers get plain tables. That spared a hand-written
grammar and passes the 202 xmltest cases, but it **silently drops characters beyond U+FFFF from
entity values**: `x𝄞y` came back as `xy`. They are now rewritten as references first, and refused in
a parameter entity, where that can't help.

A budget for each slice would make refusals depend on the cut. A ratio for each reference either
refuses honest boilerplate or lets one slice expand to gigabytes. So the splitter keeps the running
total, which is exact at every byte, and ends a slice early when its entities expand to a slice's
worth. It does this only if the DTD has an entity over 16 times the size of its reference, which
DBLP's doesn't.

## No limit depends on the cut

A slice that found no cut within 17 MiB was refused, though the same bytes passed inside a larger slice. We knew of two such
stretches, empty CDATA sections and entities that start with markup. Reading the skimmer again found more, one of them ordinary:
a chain with a CDATA section before each end tag had no cut at all, and 20 MB of it was refused. Nor had white space in a processing
instruction, or a leaf with two long tags.

All of those now have cuts, except where a cut could leave an empty text node open across slices: a run of empty CDATA sections
and of entities whose first character isn't known. Resolving that at sealing would make pieces with no rows. Instead the tokenizer
refuses such a run past 16 MiB, at its first byte. No cut falls inside one, so every slice sees it the same way.

## Slices end by nodes too

A 64 MB slice of nothing but brackets holds 64 million levels, and one was seen to take 1.1 GB. The skimmers already have the masks,
so they count tags, or brackets and commas, and end a slice at a quarter as many nodes as it may have bytes. For 64 Mi nested
arrays in slices of 64 MiB, the costliest chunk went from 68 million rows to 17 million. The peak itself didn't recur, even before this change, once runs were
compressed: on one thread with a 256 MB heap the process peaked at 224 MB before and 273 MB after.

## Fuzzing

Jazzer ran each target for 20 minutes on one core: 5.0 million inputs for XML and 3.8 million for
JSON and JSON Lines, of up to 400 bytes, so cuts inside long values were left to `LargeValueTest`, [wrongly](checking-the-formats.md#what-small-inputs-hid). The
one finding was a difference of policy: Jackson refuses half a surrogate pair in a key, and Spinecut
replaces it as it does in a value. It is kept as a test.

## Speed: the target is missed

These are the first figures; [later work](ingest-speed.md) has the current ones.

The target was to parse and encode as fast as Aalto and Jackson merely parse. One run of
`spinecut bench ingest --size 64MB`:

| Documents | Ingest MB/s | Peer MB/s | Ratio | Stored |
|---|---|---|---|---|
| six plain shapes, XML | 70 to 159 | 102 to 264 | 0.35 to 0.83 | 13 to 15% |
| six plain shapes, JSON | 58 to 93 | 134 to 185 | 0.33 to 0.60 | 20 to 21% |
| records, versions, threads, XML | 110 to 172 | 279 to 456 | 0.38 to 0.40 | 24 to 29% |
| the same, JSON | 118 to 164 | 436 to 534 | 0.22 to 0.32 | 30 to 37% |

In JFR profiles, splitting and tokenizing take 18 to 38% of the time. Into a sink that does nothing
they ran at 300 to 990 MB/s. The rest is encoding, spread thinly (no method over 10%) except for
zstd, which is 30% on text. Chains pay to write their runs and read them back. Meeting the target
needs a cheaper encoder, not a faster tokenizer.

| Tried in the tokenizers | Result |
|---|---|
| rare cases out of line, a table for JSON types, end tags compared before they are checked | −4 to +13% of a whole ingest; kept |
| one sink call for a JSON scalar | +8 to +19%; kept |
| the same for `<a>5</a>`, by looking ahead | −13 to +5%; dropped |
| the Vector API for strings over 8 bytes | no faster than 8 bytes at a time; dropped |

Separate runs differed by more than any of these. Loading both builds into one JVM and alternating
them gave usable numbers.

Ingest is linear in size. Piped into `eval` with a 256 MB heap and 4 threads, a chain took 10.4 s at
2 GB and 102 s at 20 GB (1.3 billion levels). On the same heap a 1 GB text, CDATA section, comment
and JSON string were each ingested and searched in 5 to 7 s.
