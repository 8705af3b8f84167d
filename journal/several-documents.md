# Several documents in a query

## The problem

Users, submissions and each month's comments come as separate files. In trials, two tasks spliced three files into one document to join them, and a third looped over 16 documents in Python.

## The options

| Option | Verdict (reasoned) |
|---|---|
| A source for each operator and each pass, with a layout, shortcuts and boundaries for each | The first plan. It changes `Operator`, `Graph`, `Schedule`, `Driver` and the tasks. A union or a comparison of nodes across documents would still need more, and `collection()` needs the next option anyway |
| Run a subquery on each document, and join the stored results | A second way to join, which lists every row |
| **One skeleton, with the documents' skeletons side by side** | Chosen. The solver already takes a forest. No join, group, sort or exchange had to change, and nor did the scheduler, since a task has named its own file ever since appends |

## What it took

| Matter | How |
|---|---|
| Which document a row is in | The index of the document is in the bits of a position from 46 up. So order across documents is free, `Origin` has no new field, and a position is shown by masking it |
| `doc('x')` | The document node, and `InDocuments`. That rules out whole pieces in `Pruning`, which then searches each remaining document with its own index |
| No more passes than on one document | `Mask.scan` takes `InDocuments` out of a vertical scan, and puts it back after. The scan is then the same operator as on one document, which the crown and the rim settle |
| Types | `Mask.narrow` gives the profile of just those documents, so `id` may be a number in one and a string in another at no cost. Where a mask has lost that factor, the union of the profiles holds |
| A leading `/` | As in XPath, the context item's document. `RootsOfItems` finds it from the text, so acceptance doesn't depend on the documents. In a collection it is a step to the ancestor |
| `following`, `preceding` | Written as ancestors, siblings and descendants, since the plain scan would run into the next document |
| The pin | `QueryVersions.resolve`, inside the one log entry. It is also the one place that knows which names a caller may see |
| What a name stands for | Not stored. The latest version of a name is the highest one in the pinned set, so the set alone decides, and one layout serves all queries on it |
| Short queries | The guess before the pin is of the whole set, and the answer is taken only if all of it is right. Reuse is keyed by all uploads |

An empty collection is an error, since a misspelt pattern would otherwise count 0.

## Wrong guesses

- We expected many operators to assume one root or small positions. The first 1,800 random queries, on four versions that mix XML and JSON, found no wrong answer.
- Asking what happens when two versions in one query share a chunk led to [a bug that needed no second document](bugs/joins-summaries-of-another-version.md).

## Limits

- A listed node doesn't name its document. Ask for `base-uri($n)` beside it.
- Where XML and JSON are read together, paths aren't checked for slips, since `@id` is a slip in only one of them.
- The rim and the crown are those of all the documents, so a very deep one can cost the others a pass.
- A set's tasks are bundled anew for each query, where one version's are kept.
