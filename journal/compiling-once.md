# Compiling once

**Problem.** A query was translated for any document and then for the real one, on the coordinator and again on every worker.

Microseconds in one JVM on a shared AMD EPYC VM, the mean of the last 750 of 3,000 rounds. Old and new ran alternately, twice; these are the first pair.

| | coordinator before | after | worker before | after |
|---|---|---|---|---|
| a count under ancestors | 164 | 143 | 120 | 68 |
| a top ten by `group by` | 1,107 | 433 | 958 | 206 |
| two recursive functions | 1,933 | 1,152 | 1,731 | 565 |

In a JVM's twentieth round everything takes three to six times as long.

- **A worker translates once.** All it took from the first translation was whether the answer is a scalar, which the recipe now says.
- **The larger cost was a thread.** Any query of over 64 characters started one with a large stack for each translation, at about
  300 µs. Now only a deeply nested one does.
- **The coordinator still translates twice.** The first decides acceptance before the query is pinned, and acceptance must not depend on
  the document. Running that general plan instead would give up the checks and passes that a profile removes. A cache by text would save
  0.1 to 0.6 ms on repeated queries only, so none was added.

A query with `group by` is also translated a second time within each of these, to learn its totals first. That is left.

The figures in a loop misled us. [The planner](the-planner.md) has those on a cluster, and what replaced this.
