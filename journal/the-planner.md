# The planner: a logical plan, rules, and plans kept by form

## The problem, and how we knew

Three things, of which we had expected only the last.

1. **Compiling was the largest piece of a tiny query.** [An earlier entry](compiling-once.md) timed it in a loop, found 0.1 to 1 ms, and let it be.
   On a running cluster each step meets cold caches and half-compiled code. A timeline there showed 1.6 ms to check a query, 1.3 to plan it
   for the document and 1.9 to plan it again on the worker, one after another, in a wait of about 20.
2. **Two spellings of one question differed by up to 60 times.** The busy hour's forms are all spelled the quick way, so it never showed.
   We wrote some 45 queries as an analyst might, mostly in pairs, and later as many more. Those found every rule below.
3. The compiler was 99 files in one cycle, and learned three things by failing and starting again.

## The design

```
text → syntax → logical plan → literals out → rewrite → analyze → lower → operators → passes
                               the form: everything to its right is done once, and kept
```

The parser's tree of sealed records is the logical plan. A second tree with the same nodes would have been 25 records and a copy of each pattern that reads them.
`analyze/Views` types it. Lowering has a typed form of its own (`Value`, `Route`, `Mask`), where paths are simplified.

### Literals as parameters

Literals decide much in lowering: constants are folded, a divisor of 2 needs no check, and a string's length says how much of a long value to keep.

| Design | |
|---|---|
| List the places where a literal is harmless, and make only those parameters | Each new use of a literal is a silent loss of speed, or a wrong plan |
| **Every literal is a parameter until the planner looks at it** | Chosen. `Constant.decide` notes what was asked and the answer, and a kept plan serves any query that gives the same answers. Code that was never converted is still right, and only shares less |

Asking for little is what makes plans shared: "is it zero", "is it a date". The first version rounded string lengths up to multiples of 8, and a search's word still tied the plan to it.
Now the scan that needs the word gets it when the plan is bound. A pattern or a long list still goes into its plan, which is then not kept.

CPU µs for a whole query on a tiny document in one process, with fresh literals each time. The median of rounds 10 to 50, then of 2,000 to 3,000; the worse of two runs on a busy host.

| | Early, before | after | Warm, before | after |
|---|---|---|---|---|
| a filter | 6,068 | 1,859 | 808 | 44 |
| a look-up | 7,987 | 1,732 | 1,187 | 47 |
| a count under ancestors | 5,339 | 1,703 | 532 | 43 |
| a sum from the root | 8,430 | 3,563 | 965 | 99 |
| a text search | 6,699 | 2,750 | 644 | 57 |
| a top ten of groups | 18,419 | 3,876 | 3,132 | 139 |

The cost is that the compiler now runs seldom and stays cold: a form's first query took 3 to 6 ms more than later ones.

### What workers are sent

The rewritten logical plan, the document's answers to the planner's questions, and the shortcuts; then the arguments. A worker lowers that once and keeps the operators.

We had meant to send the operators themselves. They are about 130 kinds of closure, and each would need a name, a writer and a reader, to be kept in step by whoever adds one.
That would save the lowering of a form's first query on each worker, a few ms, and nothing on any later one. It was not built.

## What each rule gained by itself

Task ms a GB on 256 MB, the best of some runs, on a host whose load was 60 to 120. A ratio under 1.5 is noise. "Other spelling" is what the same question cost when written the quick way.

| Rule | Example | Before | After | Other spelling |
|---|---|---|---|---|
| Cheap conditions first | `[matches(body, …)][author = 'u20']` | 905 | 13 | 15 |
| | `[contains(lower-case(@Body), …)][@Score > 50]` | 88 | 15 | 12 |
| | `[contains(body, 'the') and score > 100]` | 91 | 25 | 32 |
| The same, with lengths taken only where asked | `[string-length(body) > 100 and author = …]` | 28 | 11 | 5 to 11 |
| A count against 0 or 1 is existence | `[count(.//_[score > 100]) > 0]` | 28 | 8 | 6 |
| A leading substring is a prefix | `[substring(created, 1, 7) = '2023-12']` | 189 | 4 | 3 |
| Two sums along one path are one | G2 | 96 to 113, 4 supersteps | 83 to 89, 2 | |
| A list asks the tile's index | ten authors; twelve ids | 60; not measured | 8; 1 | 9 with `or` |
| A normalized string that is empty is blank | `[normalize-space(body) = '']` | 499 | 7 | |
| Attributes and texts are listed from their columns | `//row[@Score > 100]/@Id`; `…/title/text()` | 908; 768 | 112; 33 | |
| No number spells a word or the empty string | `[parent_id = '']` | 261 | 11 | |
| A picked string is tested in its column | `min(/json/_/string(created))`, beside three totals | 237 | 15 | |

- **Reordering needs no proof about errors.** We first meant to swap predicates in the logical plan where neither can fail, but nearly all can: any field may be repeated.
  In the operators it is free. They are total, and each error has a mask of its own that keeps the written order.
- The rule for sums costs where no spine crosses a piece: 25 → 30. On descendants it lost the tiles' bounds (99 → 123), so it takes only ancestors.
- A list of nine or more literals had been "optimised" into a hash look-up of each value, which was seven times slower than the comparisons it replaced.
- A timestamp's suffix may be any six bytes, which the first version of the rule for words missed. `StoredColumnsTest` has the case.

Seen and left, as rarely asked or hard: `max(distinct-values(…))` (28 against 2), a `where` on a group's key (148 against 7), `substring-before(…) = …` (267),
`concat(…) = …` (680), `contains(., …)` on a whole record (2,700) and on every text node (900), and the previous revision's size (600).

## The three retries

| The compiler tried again | Now |
|---|---|
| when a step needed a row for each attribute and text | `Views` decides from the types. Against the old way on 107,000 random queries it missed one case, since mended, and expanded about 1 in 10,000 needlessly, all with a path that is always empty. Those with a `text()` step weren't counted |
| to learn a grouping's totals | The sink takes them on as they are asked for, and equal ones once. A total that depends on its own groups goes through a look-up by key |
| when the plan for one document was refused | An empty route is taken wherever any route is |

A query is accepted by lowering it for any document, and then lowered again with what is known of one. The last retry hid the cases where knowing more made a rule refuse.
It fired for 1 accepted query in 200. A name that the document lacks made an empty route, which is a constant, and some rules refuse a constant where they take a path.

| Tried | Outcome |
|---|---|
| Keep the step for a missing name | 4 in 107,000 were left, each with a predicate that the document's types make false |
| Never collapse an empty route | Refused 75 of 85,000 queries that had been accepted. Undone |
| Hide the document's types from the rules, and fold them only in operators | Not built: the checks and passes that types save are dropped by those same rules |
| **Make the empty route belong to every class of route** | Chosen. It goes down by levels, stays inside and has at most one target, all vacuously. A step from no rows is empty too |

Four cases were too few to show the causes. So we only lowered, which takes under a millisecond, and used eight documents that rule out nearly everything, such as `<r/>`, or five keys that are all null.

| On 150,000 random queries | Accepted, and then refused for one of the eight | Refused outright |
|---|---|---|
| with the retry switched off | 457 | 5,288 |
| the empty route in every class, and as what `order by` and `distinct-values` take | 9 | 5,109 |
| empty routes stay empty, and so do steps from no rows | 11 | 5,076 |
| the stored view, like the expanded one, knows that the root has no siblings | 0 | 5,074 |

We had guessed that all were about emptiness. The last group was the opposite: the plan for any document saw that a path was dead, and the plan for one document didn't.
Fresh seeds and 600 more documents then found six more causes in about a million queries, one of them of our own making. In two, the document let a path be simplified to a spelling that was refused,
such as `(ancestor::a)[position() <= 4]` as a list. Those spellings are now accepted. One was an internal error that the retry had never caught.

On the final code 290,191 fresh accepted queries, on six documents each, had no case, and none of the first 150,000 is newly refused. **That is a search and no proof.** A case that is left
would be an `UNSUPPORTED` or `NOT_LINEAR` on one document, for a query that runs on others. `SparseDocumentsTest` keeps the cases, and goes on searching.

One lowering may still fail unseen, though nothing is tried in its place: `Planner.canGatherByKey` asks whether a query whose sets overflow has a second plan.

## Why several mechanisms stay

The aim was one each for totals, positions and sets. Each has a general one that could serve alone, so we sent the special cases through it, and timed both.
CPU ms a GB on 16 MB of XML, balanced and then a chain: the best run in 4 s or more on one core of a busy VM. The answers were equal.

| Work | Its own mechanism | Through the general one | Loss |
|---|---|---|---|
| a sum over ancestors | typed `Monoid`: 317, 105 | objects with a `Combiner`: 2,003, 3,586 | 6 to 34 times |
| a maximum over descendants | 363, 228 | 3,152, 3,243 | 9 to 14 |
| a number from the nearest ancestor that passes a test | `PickMonoid`: 894, 636 | `PickCombiner`: 9,916, 9,933 | 11 to 16 |
| the same, as a position | a pick: 894, 636 | `Ranks`: 3,207, 4,597 | 4 to 7 |
| a sum over the three nearest ancestors | a window: 527, 442 | `Ranks`: 4,902, 8,119 | 9 to 18 |
| each node's second child | a column of positions: 280, 136 | `Leaders`: 34,213, 18,765 | over 100 |
| `@w = ancestor::*/@w` | [hashed sets](sets-of-values.md): 10,154, 4,623 | sorted sets: 27,631, 17,981 | 3 to 4 |

An earlier run, with too short a warm-up, had smaller losses in some rows: 2.5 and 2.0 for sets, and 2.7 for the balanced sum.

`Gather` is no third mechanism for totals, but the interface by which lowering asks for either. The one pair that ties is a pick and a window of width one, which took 596 and 503
(3,810 and 734 in the earlier run). Neither can go: a window lies on one axis, where a pick takes any path, and a pick has no width.

## What was not achieved

**`query` did not shrink.** The compiler's part went from 11,700 lines in the release to 16,200, and the module from 32,900 to about 57,000 with the exchange, quantiles, JSON's types and the new kernels.
We expected the new engine to have left dead code, and it hadn't. The tests of `query` and `reference` run 98% of the module's 22,900 lines with code on them. A search of the class files for methods
that nothing calls found three there, and no run of 12 lines stands twice. To be smaller it would have to accept fewer queries, or take the losses above.

Varints are still written in three places, of five lines each: for arrays in `tree`, for streams in `Wire`, and for a result's rows.
