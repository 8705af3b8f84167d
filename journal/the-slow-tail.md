# The slow tail

**Problem.** In a busy hour of sets 3 to 5, the worst 5% of the queries took 45% of the CPU. Most of those were groups, joins and picks, which have their own entries. This one is about the rest.
We ranked sets 1 to 4, [the 152 forms on strings](strings-without-objects.md), and 41 new ones on the documents of sets 3 and 4 (model-written). The new ones found the worst kind of all, a group's first member, which no set has.

**Method.** CPU ms a GB on one thread, in one process, with planning and merging: 200 MB a document, the best of 6 to 10 runs, and each answer compared with that of the first build.
The host's load was two to three times its cores, which slowed unchanged forms by up to two times. A pair marked ∥ ran at the same time. Read nothing into under a factor of two in the others.

| Change | Form | Before | After |
|---|---|---|---|
| A group's first or last member is the least or greatest rank, a total like any other | `$r[1]/product/store` in 149,000 groups | 3,621 | 1,067 |
| A row makes no item if its first key is past the last that its group keeps (`FirstValues`) | the best review of each of 7 categories ∥ | 1,318 | 213 |
| | the least string of each group ∥ | 478 | 186 |
| A group's number goes to its members as a total, not as a set | `$r[helpful_vote = $m][1]/title` in 52,000 groups ∥ | 2,382 | 1,106 |
| `=` on an axis numbers the tile's values, and sweeps with a mark for each (`SetMatches`) | against earlier siblings, on two documents ∥ | 1,126; 940 | 278; 288 |
| | against the ancestors' ∥ | 676 | 419 |
| Words are `Members` too, and two sets of a node's own meet by the same sweep | distinct words of each text ∥; `tags/_ = tokenize(…)` ∥ | 1,406; 7,298 | 428; 1,401 |
| A join within a tile sorts up to 64 strings by insertion | `string-join` of `distinct-values` ∥; of `sort` ∥ | 346; 750 | 98; 276 |
| The first child by a number is the first that has the extreme | a field of each span's slowest child ∥ | 738 | 273 |
| A search of text nodes takes their strings as they are stored (`TextSearches`) | `.//text()[contains(…)]` on threads; on events | 240; 579 | 42; 204 |
| A search in markup joins no element in which one value has the word, and takes lengths from their own planes | whole articles; threads ∥ | 272; 435 | 226; 299 |
| `=` and prefixes on prose test one bit and a length for each chosen string | `tag[@v = 'survey']`, twice | 159 | 94 |
| A pattern that is a row of sets is tried directly, within a budget (`FlatSearch`) | stripping tags | 1,283 | 783 |
| A result that is one part of its string isn't copied | `'^.*@(.*)$'` ∥; `'[ /].*'` ∥ | 486; 318 | 349; 250 |
| Words are listed in bulk, compared by length first, and counted by bits | `count(tokenize(…)[. != ''])` | 2,055 | 1,097 |
| Computed strings are parsed with no object | `number(substring-before(…))` ∥, once and twice | 121; 268 | 83; 167 |
| Numbers have codes by their range, and not their magnitude | `concat(year, '-Q', quarter)` ∥ | 188 | 58 |
| A date's picture remembers what it printed | `format-date` by month ∥ | 242 | 66 |

A table of days replaced `LocalDate` for a date's parts. It took those from 13% of `newcomers-a-year` to under 2%, and wasn't timed alone.

## Patterns

The tracer reads a text backward and then forward, a character at a time, so that it is never quadratic. Most patterns that analysts write have no choice and no repeated group. Trying those and going back
passes over a run 64 bytes at a time. It gets two tries for each byte, and then the tracer takes over from the last match, so the bound stays linear. We had expected a factor of four. A call for each run costs more than we thought, since most runs are short.

## The heaviest path

The fold had [won back its 30%](strings-without-objects.md#the-heaviest-path) already. Q3 had another fault: on a chain no tile has a leaf, so no limit ruled one out, and each was visited again.
That visit tried every boundary, among them an empty hole, where the tile's last node is a leaf and its sums are computed. It now tries only the boundary that was asked for. The chain went from 77 to 31, where the balanced tree takes 19 to 29.

## What failed

| Tried | Result |
|---|---|
| Searching columns of short strings in one pass for traces of a word, and not three | 0.87 of the old time on events, where it had been 0.89. Kept, since it is one condition |
| Changing case in a reused buffer | A tenth of the allocation, but only 0.80 and 0.85 of the time ∥ |
| Listing words in bulk, for `hashtags` | No gain that we could see. The column's blocks are decoded whole for a sixth of their strings |

## Sets 1 to 4

With the work on groups, joins and paths as well, the 120 forms came to a mean of 54 at f9d305de, with 16 over 100, in one run on the loaded host. At c9469320 it had been 81 on a quiet one, with 22 over 100, and 78 and 86 on a busier one.
These sets were open to tuning.

## Left

The aim was about 100 for every natural query. These miss it.

| Form | Cost | Why |
|---|---|---|
| anything that reads all of the prose, such as a word count | 300 to 1,100 | copying, checking and spelling it is 150 to 200 |
| a group's first string, in very many groups | 1,100 | each key is hashed three times, and each group's string travels as an object. One pass would do if the position were lowered together with its use |
| `string-join` over ancestors; going through a node's distinct values | 900 to 1,200 | a tree of objects for each node |
| `math:sqrt` | 700 to 900 | a big integer's root for each row |
| `=` on an axis | 300 to 400 | hashing each string on both sides. Rows that see beyond their tile still make a set of one |
| `contains(., …)` on whole records | 230 to 550 | every column is searched, and short strings are decoded for it |
| `//*[contains(., …)]`, `@*`, `string-length` of an element with children | 400 to 2,700 | they unfold or expand the tile |
