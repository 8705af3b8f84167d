# Paths and arrays

## The problem

`coordinates[2]` and `line/qty` are valid XPath, and gave plausible wrong numbers where the member is an array
([01](bugs/arrays-01-position-on-an-array.md), [02](bugs/arrays-02-one-or-many.md)). A rule against them must leave alone what is right today, cost
regular data nothing, and hold under every cut, past the census's 1,024 names, and on stored versions.

## Where to decide

Only the last was built. The others fell on paper, each to a query that is right today.

| Design | Why not |
|---|---|
| By the document's names, as `JsonSlips` does | A name is often an array in one place and an object in another: a tweet has `coordinates/coordinates`. And `line[json-type(.) = 'object']/qty` must work |
| Any child step from an array whose items have the name | It refuses `//*[qty]`, and `//qty` itself |
| By the labels that the compiler infers | They change with the census and the view, so the evaluator couldn't tell when to expect the error |
| Run with a test for any array of that name, and again with the exact check if there is one | No pass more, ever, but twice the work wherever a name has both types |
| **The text says where, and the run says whether** | chosen |

`ArrayUses` reads the query alone: which names a step's context or a predicate's items were asked for by, through variables and calls, and whether they
are one member or many. `ArrayChecks` then adds an ordinary check on the rows for which the step is really evaluated, so guards work, and the cut doesn't matter.
It needs only labels, which every stored format has. The evaluator shares `ArrayUses`, so the random tests judge the checks, and `ArrayChecksTest` judges the reading.

## What it costs

Where the census shows that the name is never an array, the plan is the old one. Past 1,024 names the check is there, and each tile's synopsis rules it out.
The check for a step looks *up*, from `qty` to `_` to `line`. Looking down would take a pass for `/json/rows`, whose root is above every piece; looking up is settled by the
manifest. `ArrayChecksTest` holds the number of supersteps equal with 1,500 other names.

## The lines that were drawn

- `(//tags)[2]` and `ancestor::replies[1]` count many members, and stay. But `let $at := //_[id = 1]/at return $at[2]` has the same form, and is the mistake. So a position past 1
  on a path from the root is refused when the path turns out to have one node, an array.
- `line/qty | line/_/qty` stays, as its author has plainly seen both forms. Sparing any query that mentions `line/_/qty` would have let `_[line/_/qty > 1]/line/qty` through.
- `line/_/qty` passes over the lines that are objects, and `line/qty` over arrays of arrays. Neither is refused.
- Nor are `(a | b)[2]` and `(.//at)[2]`, which count many members, or a step from `*[name() = ('line', 'item')]`, whose strings are parameters by the time of planning.
- Those last two lines were [drawn wrongly](bugs/arrays-03-rare-forms.md), but for `line/_/qty`.

## What went wrong

The random tests excused every `MISLEADING_PATH` on a document that looked suspect, which would have hidden a check that fires too often. Errors that name a node now get no excuse.
A model that tested the rule as a user then followed a message's advice, from `coordinates[1][2]` to `coordinates/_[1][2]`, and got 0: a position on one *item* wasn't checked. It now is.
The random tests' first run found that a recursive Boolean function reads its last predicate by itself, and so had no check.
