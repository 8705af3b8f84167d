# Two evaluators check the engine

## The problem

Every benchmark answer must be checked, no text may repeat, and documents are 20 GB and 10⁹ levels
deep. Random tests need the whole language, with exact decimals. Saxon can do neither: in the early
probes it was silently wrong past 32,767 levels, and it computes with doubles. One evaluator that was
both general and able to stream 20 GB would be as hard to trust as the engine. So there are two.

## The workload: few queries, any size

One pass over the generator's events fills histograms, and a query's answer is a sum over a histogram's
tail. That gives 14,100 texts for a plain document, and 26,776 for a realistic one, for the price of one.

A stack of frames would take gigabytes. Weights have only 2,001 values, so "the heaviest open ancestor"
and "the heaviest descendant so far" are staircases of at most 2,001 entries at any depth. Q5 and Q6 do
need totals for each level, but only for levels that have a finished child, and those spill to a file as
varints.

On a busy 32-core AMD EPYC VM, one thread, 128 MB of heap, 20 GB of XML, one run each:

| Shape | Items | Levels | Seconds |
|---|---|---|---|
| chain | 1.30 × 10⁹ | 1.30 × 10⁹ | 76 |
| caterpillar | 1.49 × 10⁹ | 4.98 × 10⁸ | 103 |
| balanced | 1.52 × 10⁹ | 17 | 82 |
| threads | 8.7 × 10⁷ | 64 | 29 |

The pass never sees the text, so a test holds its answers against the other evaluator on the parsed
text, for every shape and format.

## The evaluator: any query, small documents

It is an interpreter over lists of items. A user's recursive function would recurse on the document's
depth, so calls are remembered, and a call nested 32 deep is put off: the stack unwinds, that call is
made from the top, and its callers are tried again.

It gives all 476 answers of the corpus. Against Saxon-HE 13.1 on 100,000 random cases, 96,400 were equal,
2,822 raised an error on one side or both, 776 were left out, and 2 differed.
Those two, and one found before, shrank to cases where the standard is on
the evaluator's side:

| Query | Document | Saxon | Right |
|---|---|---|---|
| `contains(name(), '')` | `<a/>` | false | true |
| `//a[@w = (-@w)]` | one `a` has `w="0"` | nothing | that element |
| `count(//text()/following-sibling::*[1]/descendant-or-self::b)` | `<a>x<a>0x<a><a/><b/></a></a></a>` | 2 | 1 |

With a wider grammar, 29 of another 100,000 differed. Six printed a double inside a string. In 21, Saxon
sorted the result of `!` or dropped its duplicates, as in `//a ! ../a`. One more counted a node twice, and
one gave nothing for a comparison with an empty sequence. Later it gave a node twice for `//text()/parent::*//a`.
The test leaves these patterns out.

## Random cases come from grammars

Queries and documents are derivations of weighted grammars in two text files. One shrinker serves both:
replace a part by the simplest of its sort, or by a smaller one inside it.

What went wrong at first:

- The first long run didn't end in ten minutes. Nested paths take a plain interpreter exponential time
  in the query's length, and the two-function fold takes Saxon exponential time in the depth. The
  evaluator now has a budget of work, and such cases are counted apart.
- 36% of cases had an empty or zero answer. Drawing most of those again brought it to 12%.

To see whether the tests can fail, three changes were made to the engine, one at a time, and 3,000 cases
run. Letting a hole see its neighbours from any depth failed 26 cases, and rounding quotients down failed
7. Swapping two operands in `nest` failed none, and rightly: those monoids commute.

## What the runs found

[A later run](checking-answers.md#a-long-run-on-the-typed-data-model) has newer figures. The first 100,000 cases, each under at least six cuts, took 222 s on 8 cores of a busy 32-core AMD EPYC VM. None
depended on the cut, and none had a wrong answer:

| Verdict | Cases |
|---|---|
| equal | 90,455, of which 12,943 empty or zero |
| the same error | 1,980 |
| different errors | 128 |
| an error that only a recursion raises | 606 |
| refused | 6,763 |
| too slow for the evaluator | 68 |

Two of the refusals come only at run time, when both sides of a comparison of paths have several items.
That run counted them as failures, and the test now knows them.

Where the standard or the design left room, the evaluator was changed to follow the engine: a comment's
value is untyped, and a quantifier tries every item. For those the tests show only consistency.

Small documents can't show a cost. The same queries on 70,000 elements found that `//*/string(.)` on a
JSON chain ran out of a 4 GB heap, since a page was limited in rows and not in bytes.

## Records like real ones

The random trees have one or two fields and tiny values, so they say little about code that is specialised for regular records,
64-bit ids or more names than a census holds. A second pair of grammars draws a schema for each document and everyday questions
about it. Three choices:

- One grammar, in JSON. XML is written from the same derivation, with indented leaves or attributes, so the shrinker serves both.
- The layout, the main number's type and the rate of odd records are fixed for a document. Drawn for each record, every tile would be
  irregular, and a fast path for regular tiles would never run.
- Constants for look-ups are drawn from the document, since a random UUID finds nothing.

Of 4,000 such cases, 83% had an answer that was neither empty nor zero, 2% an error and 2% a refusal.

JSON's types are beyond Saxon-HE: on `{"b":{"w":10},"w":2}` it orders the two `w` as strings. It now judges XML only, and a table
of small model-written cases pins the rules for JSON. The evaluator and the engine were written apart, from one table of rules, so the
random cases show that both follow that table, and not that the table is wise.

## A long run on the typed data model

At commit 50e4612, on a busy shared AMD EPYC VM, from seeds 0 and 5000.

| Check | Result |
|---|---|
| The engine against the evaluator, 16,000 cases on trees | None wrong or dependent on the cut. 15,286 equal, 665 refused, 31 different errors, 12 errors that only a recursion raises, 6 too slow for the evaluator |
| The same, 9,000 cases on records | None wrong or dependent on the cut. 8,808 equal, 146 refused, 17 different errors, 1 error that only a recursion raises, 28 too slow for the evaluator |
| The corpus: `CorpusTest` in 1, 7 and 60 chunks | All 476 right each time |

Against Saxon, 30,000 cases from seed 0 gave 26,942 equal, 2,194 left out, 693 with an error on either side, 171 too slow and
none different. That run was on a slightly smaller query grammar.

## Composed queries, and limits that are checked

The random queries had missed a dozen wrong answers, because each rule of the grammar held one FLWOR expression. `composed.grammar` feeds them to one another.
Its first runs found two gaps in the judge. The evaluator didn't give both nodes and values from one step, which the manual lists as a departure.
And `Trial` had taken five error codes on trust; `Limits` now asks the evaluator, or the document, whether the limit was passed. Those checks are necessary
conditions and no more: a long string anywhere in the document excuses `STRING_TOO_LONG`, and any long sequence of the query `TOO_MANY_ITEMS`.

## A long run for 0.5.0

From seed 700000, on a busy host. The first two ran on cc76145c, and the others on a1e2ad92.

| Cases | Failed |
|---|---|
| 10,000 on strings | 3 wrong orders of one node's distinct timestamps, and 1 needless refusal. They have a fix and tests, but these seeds weren't run again |
| 10,000 joins | 5, all about errors: [errors/02](bugs/errors-02-joins-in-the-long-run.md). They took about five hours of CPU, and 321 were too slow for the evaluator |
| 10,000 on trees, and 6,000 on records | none |
| 8,000 composed | 1: `errors/01` |
| 20,000 of the evaluator against Saxon, and 917 spellings | none |

Inner loops, appends, several documents and large documents had no long run.
