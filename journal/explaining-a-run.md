# Explaining a run by its clauses

## The problem

An analyst whose query was slow had `explain`, which showed 4 supersteps where 16 ran, in lines such as `#17 = look up(not(key is(#13))`. It listed only the planned passes.
Rounds that merge or look up keys, and second plans, are chosen while the query runs, from sizes that no plan knows. So no better printing of the plan could be honest: something has to run.

## Which clause an operator is for

Operators had no positions, and plans are shared by all queries of a form.

| Option | Verdict |
|---|---|
| A position in every operator | Static operators would keep the position of whichever query loaded their class, and every kept plan and every worker would carry it. Not built |
| Plan again, noting each operator as it is made (`Provenance`) | Chosen. Lowering already tracks the position for errors. It is deterministic, since workers rely on that, so the numbers agree with theirs. The plan step of an analysis took 18 to 149 ms on a loaded host |

Lowering is lazy, so a `where` has no scan or sink of its own: it is a mask inside those of later clauses. The position of a sink alone would blame `return` for nearly everything. A step therefore also lists the clauses of the row-by-row operators below its sinks.

The syntax tree has starts and no ends. The first design had the parser record each clause's span. `Spans` finds them from the tokens instead, only when asked. It can mistake an element called `where` for the keyword, which costs a label.

## What is measured

| Option | Verdict |
|---|---|
| Time each operator on the workers | It would split a pass among its clauses. But operators pull their inputs lazily and fuse, so the times overlap, and it changes the tasks' messages. Not built |
| A counting sink for each filter | Gives rows after each `where`, but another plan: it defeats the skipping and the fusing that the user wants to see. Not built |
| Read the coordinator's counters between supersteps (`Trace`) | Chosen. The tasks are the very same. Each superstep names its `Purpose` |

So time and bytes belong to a step, and rows to the clauses that count or collect. The report says so, and doesn't share the time out by a guess.
An ordinary query pays one look at a scoped value for each run, one small record for each superstep, and one look for each operator when its form is first planned. That was not timed.

An analysis is a flag on an ordinary query, and not a route of its own. It so has the pin, admission, cancelling and adoption by another coordinator, and is recorded with the answer.

## What the first reports got wrong

- A join's first pass "counted 173,296 rows" of 1.5 million: that was its sample. Such counts now say that they sample, and give no rows.
- A median's three spare passes each blamed the index for leaving no chunk. They are simply not needed, and say that.
- Groups that tasks finish alone never reach the coordinator's table, so its size would be a wrong count. They show none.

## What it showed at once

A grouped median of 390,000 users (1.5 million rows, 3 workers) plans 5 passes. It ran one, gave that up to rank first, and then ran two more with a merge after each. The pass that it gave up took 49% of that cold run.
