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
| when the plan for one document was refused | **It remains,** as `Compiler.lowerAccepted` |

The last one fired for 1 accepted query in 200. A name that the document lacks made an empty route, which is a constant, and some rules refuse a constant where they take a path.
Such steps now stay, which leaves 4 in 107,000: a predicate that the document's types make false. We then tried never to collapse an empty route.
That refused 75 of 85,000 queries that had been accepted, so it was undone. Without the retry, a query would be accepted and then fail on some document.

## What was not achieved

- **`query` did not shrink.** The compiler's part went from 11,700 lines in the release to 16,200, and the module from 32,900 to about 54,000 with the exchange, quantiles, JSON's types and the new kernels.
- **Totals still have three layers.** `Gather` is the lowering's view of a total, `Monoid` scans a typed column, and `Combiner` is the case for objects that one `Monoid` wraps.
  Sets have two forms, sorted and hashed, for the reasons in [their entry](sets-of-values.md).
