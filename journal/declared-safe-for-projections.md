# The rules for projections: only what is declared safe

**The problem.** Every reading of the rewrite found more wrong answers: some 14 before 0.6.0, and then five more, two lost errors, a 500 and a hang. Some 60,000 random queries had found one or two of them.
Most came from a rule that assumed something of whatever expression it was handed, and listed the exceptions: that `./` changes nothing, that a string function gives one string, that a key is no text.

## Options

| Option | Result |
|---|---|
| Patch each | Ten patches, and the next reading finds the next |
| A relational plan, with order and failure as properties | The right end, but it replaces 5,500 lines and would bring bugs of its own. Not tried |
| **Declare what is safe, and read the source for all else** | Chosen. `Traits` are declared where each function is registered, and `Forms` derives the rest from an expression's form. Both say no by default |
| Move no path that may meet an array, anywhere | Not tried. `MovedPaths` still lists the places from which paths are moved, so a new rule that moves one must be added there |

Eight lists of functions' names in `Coverage` and `Key` went. Rules that recognize one function by name, such as `count(distinct-values(…))`, still do.

## What it costs

The 325 questions of sets 1 to 11, on documents of 300 KB, in one process. Each wanted projection was built, and its answer compared with the source's.

| Build | Keyed questions served, of 191 | Others served, of 134 |
|---|---|---|
| 0.6.0 | 175 | 3 |
| Before this change | 175 | 3 |
| After it | 175 | 3 |

They are the same questions, with the same projections. Outside the sets, these now read the source: groups of words by `xs:string` or `format-date`, a named `descendant-or-self` step on a copy, `edit-distance` with a variable, and a key with a null beside it. No time was measured.

## Bounding the matching

| Option | Result |
|---|---|
| Bound the one substitution that doubled | It leaves the next: several rules walk an operand twice |
| Charge the planner's `Effort` | Every walk of the planner would count too, and queries that are accepted now might be refused |
| **Count each visit in `Exprs`, within a scope** | Chosen. It bounds any rule, and is the place to notice that the query has stopped |

The sets' questions take at most 63 steps a node, and 12,000 random queries at most 70. The bound is 1,000.

## The random queries

`dirty.grammar` puts every kind of expression and each function of the library into every form that is served. The first seed at which it finds each bug, in 263 documents of 20 queries on 0.6.0:

| Bug | Seed |
|---|---|
| A null beside a key | 1 |
| A total in a join's filter | 18 |
| A moved path over an array | 30 |
| A position on a row | 41 |
| A key that ends in `text()` | 46 |
| An item's copy that has another name | 70, confirmed by taking out only that fix |
| Words that make no key | 122 |
| A step that sorts or reverses | 157 |
| A distinct count that hides errors | 191 |

CI runs the first 200. The chain of `let`s has a test of its own, since it would hang. After the fixes, over 20,000 more queries showed no difference. A fifth of them are served.

**What failed.** The first documents had an odd value here and there. In 7,900 queries they showed no lost error of a moved path or a distinct count, since some row that both plans read failed too.
One outlier with many odd values, empty lists and a key of its own showed both. That is the row which a rewrite skips.

**What they didn't find.** `k/text()/.` was found by hand, and the grammar now respells keys. The default of `sum` was found by checking the declarations against the engine, which refuted one at once.
`edit-distance` came to treat a literal otherwise than a variable while this was written, and a rule puts literals in variables' places. That was seen by reading, and has a flag. No test notices a new dependence of that kind unless the grammar has its shape.

**Wrong guess.** That stricter rules would lose benchmark questions. They use plain forms, and the bugs were all in odd ones.
