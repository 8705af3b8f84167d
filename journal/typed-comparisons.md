# Comparing values whose types only the document knows

**The problem.** Every node's value was an untyped string that took the type of its neighbour. On JSON that
gave plausible wrong numbers: `9 > 100` between two members, `sum` of `[1,2,3]` and `[10,20]` as 1143, `[ok]` true for
`false`, and `"1,200"` dropped by `[p > 1000]`. The fix had to name the earliest node at fault, and cost nothing on clean data.

**Options,** weighed on paper:

| Option | Verdict |
|---|---|
| One comparison that switches on a type carried beside each value | A comparison has seven forms: pushed to the data, by extremes, by sets, against a list and so on. Each would need the whole table of types, and text would be carried where a number will do. An error would arise on the row that asks, and not on the node at fault |
| Choose one type for a name from the census | The answer would depend on unrelated nodes of that name, and on whether the census lists it |
| Split each side by type, check apart, and compare like with like | chosen (`ValueComparison`) |

Whether a value is at fault depends only on which types the other side has. So a check is a mask on the value's own row, under
the rows where the other side has such a type, and the seven forms see only sequences of one type. Two nodes make up to four comparisons,
of which the census leaves one on regular data. A check on a type is a test on labels, which a tile answers without reading a value.

**Arrays are refused,** and don't stand for their items. Standing for them would turn each value into a path of any depth: a single
value would become a sequence, and so change which queries are linear, with the document deciding. `xs/_` says the same in two characters.

**What it cost.** The plans of 49 queries were compared before and after, on 8 MB each of threads, comments, entities, a wiki and commits,
and on a small binary tree in XML. None gained a superstep, 34 plans were the same text, and only `score > ../../score` changed its answer,
which had been wrong. It fell from 10 supersteps to 8, since numbers are carried in place of text. Arithmetic lost its masks for NaN:
the plan for `sum(//a/(@w * 2))` is half as long. Times weren't measured.

The plan for an unknown document grew. It has to allow for a Boolean under every bare member, and so to find which rows are live:
`count(//_[replies])` went from 1 pass to 4 there. A document pays that only if its census shows such a type under the name, or has
too many names to tell. Deciding by tile would remove it.

**Wrong guesses.**
- That converting early would be enough. A conversion that also checks has to wait for the other side, which costs a pass even on clean data
  and adds a total to every group. Checks are therefore apart, and ask about the other side only once the census allows a fault.
- That two Booleans might as well compare as 0 and 1. That built a column of numbers for `ok = true()`; it is now logic on masks.

**Choices at the edge.** An empty side raises nothing in a comparison, since no pair exists, but arithmetic reads each operand regardless.
A JSON Boolean beside a computed number is an error and not merely unequal, because `ok = 1` giving 0 would mislead.
