# XPath as the language

**Problem.** Analysts have to write the queries, and every query has to finish in linear time on a
chain 300 million deep. A language of our own could make slow queries impossible to write. A standard
one lets people write them, so it needs a compiler that tells the two kinds apart and says why.

| Option | Verdict (reasoned; only the last was built) |
|---|---|
| A language of folds and scans | Every query is linear, but nobody knows it, and no other engine can check our answers |
| SQL over a node table | Ancestors need recursive joins, and telling which are linear is harder than in XPath |
| JSONPath or jq | No upward axes, which root-to-leaf sums and ancestor counts need |
| **XPath 3.1 with FLWOR and functions** | Chosen. It is known, its axes are exactly our scans, and Saxon, BaseX and the W3C's suite can check us |

The parser is hand-written, about 800 lines. An early probe found that Saxon's is internal API in a
6 MB jar and returns a rewritten tree, which loses the positions that a caret needs.

## How a query becomes scans

The compiler evaluates the query once, symbolically, for all rows at a time. A path is a relation
between rows. From the root it carries a mask forward; inside a predicate or aggregate it gathers
values backward. A variable or outer value can enter a predicate only along child steps, where a row
has one possible start. Anywhere else it is a join, and that one rule gives most of the refusals.

Three choices mattered most:

- **A function goes to the data.** In `contains(description, 'gold')` the test runs on the
  `description` rows and one bit travels up. Carrying the string would put a length limit on the most
  common text query, and lose the column's dictionary.
- **Operators can't fail.** A column is computed for whole tiles, including rows that the query never
  asks about, so `[* and 1 div count(*) < 1]` would divide by zero. An error is instead a mask, cut
  down to the rows where the expression is really evaluated, and a sink that names the first. The
  document's profile removes most of them: `sum(//@w)` has no check if every `w` is a number.
- **Acceptance ignores the document.** A query is first compiled for a profile that rules nothing out.
  That fixes whether it runs and whether it gives a scalar or a table, so a script can't start to
  fail with the next version.

All 476 corpus cases are accepted and right, in 1, 7 and 60 chunks. The aim was 95% of those from
public suites.

## Wrong guesses

Figures are from a busy 32-core AMD EPYC VM, with a load average of 50 to 200.

- **"One mask can say both where to compute and where to fail."** With one mask, the set in
  `[@w = //d/@w]` waited a whole pass to learn whether any row asked for it (6 supersteps), and a
  group that `where` had dropped could still fail the query. There are now two masks, and 4 supersteps.
- **"A length limit makes whole strings safe."** `contains(lower-case(.), 'zzz')` over a chain of a
  million elements took 56 s to report that a value was too long, against 0.08 s on a balanced tree: the
  function ran on 256 KiB for every row first. Rows past the limit are now blanked before the function
  sees them, and it takes 2.7 s. What remains is the bottom of the chain, where values are under the
  limit and each is read in full. That is linear, but not shape-blind.
- **"Limits on length and nesting bound the compiler."** They don't. Jazzer found in about five
  minutes a query of some 50 characters, a chain of `!`, that took exponential time. Probing then showed that 1,900
  predicates on one step took 128 s, and that 195 steps overflowed a 512 KB stack. The compiler now
  counts its basic steps and stops at 5 million, and long queries compile on a thread with a deep
  stack. Of 23 queries written to be as costly as the limits allow, the slowest is refused in 1.8 s,
  and the others take under 0.4 s.

[What is still refused](what-is-refused.md) has the tally of refusals and their reasons.
