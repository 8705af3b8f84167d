# Strings, words and sets without an object for each

**Problem.** The mean of an unseen workload is made by its few slowest forms. Sets 1 and 2 had few that work on strings, so we wrote 152 more questions on their six documents (model-written), as an analyst might in a first week.
The first 105 cost a mean of 618 ms a GB, where the sets' own cost 79 and a plain filter costs 5. Their profiles fell into the kinds below.

**Method.** CPU ms a GB on one thread, in one process, with planning and merging: 200 MB a document, seed 41, the best of 4 to 15 runs, and each answer compared with that of the first build.
Other work shared the machine and slowed unchanged forms by up to 1.6 times, mostly in the later runs. Builds weren't timed in turn, so read nothing into less than a factor of two.
Just decoding a column of prose costs about 200, which is the floor for anything that reads every character.

| Change | Form | Before | After |
|---|---|---|---|
| Separators are marked 64 bytes at a time (`SetSearch`) | `count(tokenize(@Body, '\s+'))` | 751 | 323 |
| Words are offsets into their strings (`WordParts`), and numbers go to and from their rows as columns | `count(tokenize(@Body, '\W+')[. != ''])` | 10,115 | 1,754 |
| | the commonest words of some bodies | 2,082 | 638 |
| A function says which words its argument must have, so the stored column is searched | `contains(upper-case(@Body), …)` | 2,444 | 99 |
| | after `translate` of case; `normalize-space`; `concat` with a space | 842; 218; 633 | 79; 56; 140 |
| `concat` has the codes of its parts as digits | a key of a year and a type; of two names | 203; 2,098 | 36; 611 |
| `replace` keeps runs of equal states, and the way through each state | stripping tags; `'^.*@(.*)$'` | 4,680; 1,067 | 1,464; 647 |
| A search in markup stays folded, and joins only elements with a trace of the word | `contains(., …)` on whole articles; after `lower-case`; `matches` | 687; 1,471; 2,112 | 340; 377; 564 |
| Totals know their `Members` | distinct senders in each thread; families among a work's authors | 987; 2,182 | 267; 171 |
| | `string-join` of an abstract; of subjects, as a key | 930; 904 | 153; 213 |
| No set is gathered for a repeated field that no record has | `.//children/_/author = author` | 828 | 313 |
| A total over children is made only for the rows that are asked | `from = ancestor::thread/message/from` | 1,033 | 431 |

With the stored paths of record tiles as well, 103 of the first 105 came to a mean of 240. The other two are the wildcard searches under "Left".

Sets 1 and 2 were then timed in turn, `fa90d114` against `bd99ca5e`, which also has the stored paths, the times as numbers and the new grouping:

| | Before | After |
|---|---|---|
| mean | 81.8, 85.9, 86.4 | 52.0, 46.6, 46.1 |
| geometric mean | 36.5, 38.5, 37.2 | 26.7, 24.5, 25.0 |
| passes of all 60 | 74 | 68 |
| distinct senders in each thread | 1,175, 1,070, 1,182 | 331, 333, 313 |
| `from = parent::message/from` | 136, 143, 126 | 195, 138, 147 |

That is 0.54 of the mean, on sets that were open to tuning, so the target of a third is missed.

## Searching text with markup

Markup may cut a word anywhere, so no single value need hold it. But some value holds its middle byte, and that value has the word's first half, or its second, or is shorter than the word.
Columns are searched for the halves as they are stored, and short values are found by their lengths. Against joining every wanted element, in turn: 495 and 1,106 on articles, 772 and 1,691 on JSON events, 169 and 179 on abstracts, which are one long value each.
We had expected under 100. It costs what searching *every* column does, and columns of short strings have to be decoded for that.

## Members

Making sets cheaper, with ropes or small arrays, would have left a string and a hash for each value. So a total over children or descendants now remembers which rows went into it, and
`SetSizes` and `JoinsWithinTile` answer from those rows' columns. An owner that spans tiles, lies inside another, or may be past a set's limits still gets its set, so errors don't depend on the cut.

## What failed

| Tried | Result |
|---|---|
| Copying both sides of a comparison of two strings into flat arrays first | Slower: `from = parent::message/from` went from 122 to 279, when unchanged forms lost about 1.4 times. Each string is read once anyway |
| Comparing their lengths first | In turn, 158 to 132 on that, 74 to 43 on two names, and 221 to 236 on identifiers. It would read a derived string twice. Left out |
| Searching each column of the expanded view before placing its values, for `//text()[contains(…)]` | 439 against 545 to 624. Placing the nodes is most of the rest. Left out |
| Letting a search rule out folded white space, for `//text()[contains(…)]` | Dropped before it was timed: that form uses the expanded view, whatever is ruled out |

## The heaviest path

Two Boolean recursions ran beside the fold, for presence and for NaN, and took over half of its time. Each has one total, which nearly always holds just above the rows that start it.
`StateFold` now guesses that and checks it with two scans of masks. The manual's query went from 641 to 196 and 255 on a chain, and from 637 to 340 and 468 on a balanced tree. The guess is now 7 and 13% of it.

## Left

[The slow tail](the-slow-tail.md) went on from here.

| Form | Cost | Why |
|---|---|---|
| `.//text()`, `@*` | 500 to 2,500 | the expanded view has no paths, and gathers each column |
| `//*[contains(., …)]`, `.//*[contains(., …)]` | 2,000 to 3,400 | a wildcard unfolds the tile |
| `=` against siblings or ancestors | 400 to 1,000 | a set of one value for each row |
| a string against its parent's | 120 to 160 | no object, but some ten calls for each read |
| `string-length` of an element with children | 400 | it unfolds |
| `substring` with computed bounds | 200 | a Java string a row |
| `../..` | a pass on a few pieces | the rim can't show that the root element lacks a field |
| a distinct count below a node | a second pass | nodes with over 4,096 values are grouped by key first |

**First runs** of a form still cost 10 to 100 times the later ones in a new JVM, as the Vector API is interpreted until it is compiled. The warm-up has five more queries, for the kernels above. What that gains wasn't measured.

**known/1** stays open. On one thread, a chain cost 0.8, 1.2, 2.0, 1.1 and 2.1 times a balanced tree for the five groupings by depth in `bench/chain.txt`, at 14 rows a page. `GroupTotals.column` was 30 to 43% of the last three.
