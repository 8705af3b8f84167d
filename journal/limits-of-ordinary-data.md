# Limits that ordinary data met

**Problem.** Three of an archivist's tasks on a wiki's history failed: a word count with one revision of 300 KB, `sha1 = preceding-sibling::revision/sha1` on a page of 5,000 revisions,
and each editor's `count(distinct-values($r/../title))`. On the mailing lists of `bench analysts`, `from = ancestor::message/from` failed too.

All four now follow [the rule for sets](sets-of-values.md#past-the-cap): the cheap plan runs first, and a query that it fails runs again by a dearer one. No query that worked pays for that. Options were weighed on paper, and only the chosen ones were built.

## Long strings

| Option | Verdict |
|---|---|
| A larger limit in the one plan | No. Each piece below a wanted node sends the start of its text, up to the limit. `string(/)` would send the document to the coordinator before it failed |
| A summary for each function, as `contains` and `matches` have | It has no limit at all, but each of `tokenize`, `replace`, `translate`, keys and comparisons needs its own, and a match may be as long as the text |
| A second scan for leaves alone, in the one plan | It adds operators to every query on markup, and an article of 400 KB with italics in it would still fail |
| **Run again, and measure first** | Chosen. Text is gathered only for nodes of at most 16 million characters, and within the limit on overlap |

So long leaves are not streamed. The part of one that lies in another piece goes through the coordinator, which is little unless most of a document is values of megabytes.

## `=` along an axis

The values are grouped, and each row looks its own up (`SharedValues`).

| Axis | Key | What the group holds |
|---|---|---|
| children of one node | that node, the value | nothing |
| siblings | the parent, the value | the least or the greatest rank |
| `preceding`, `following` | the value | the first end, or the last start |
| ancestors, descendants | the tree, the value | its outermost or innermost *large* subtrees |

No one number tells whether some node with a value lies above a row. A list of subtrees does, but a common value's would be as long as the document. So only subtrees of 1,024 values or more are listed:
those that don't nest are at most one in 1,024 nodes, and a chain has one. Below them a set can't overflow, and serves as before. A join of the pairs would be quadratic on a common value.

On 200 MB and a loaded host these cost 0.8 to 2.7 CPU seconds a GB for siblings, and 5.7 to 7.1 for the other axes, with the failed run, which was a quarter to a half of it.

## A field that a group's members share

The first plan hopes that a named field has one value, as joins do, and groups by it. That took the count of release titles by track position from 4,026 ms a GB, with sets and then parts, to 512.
If some field has several, or is an array, the second plan lists each member's values as parts.

**Tests.** `SharedValuesTest` checks nine paths against loops on a tree that is both wide and deep, and the random cases run each plan that a query has.
