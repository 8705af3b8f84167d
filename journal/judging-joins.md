# Judging joins and statistics from outside

The evaluator shared the parser, and the parser had come to give meaning. So joins/03 to 05 were wrong on both sides alike. The grammars never drew joins/01 or 02, and Saxon saw no join.

## What changed

- The parser spells out only abbreviations. The evaluator has its own `Statistics`, `Pairs`, `Analyzed`, `NewElement` and `Draws`. It still shares the analysis of array uses, and `sort` as a FLWOR.
- `SpellingsAgainstSaxonTest` holds several spellings of each question to Saxon's answer. Saxon gets the records without their null and blank members, and statistics as declared functions.
- `NestedJoinsTest` composes joins, sorts, groups and positions.
- Thirteen private constants became `Threshold`, which the random tests lower. The bound from a sample, `FirstRows.LEAST_SAMPLED`, is not among them: it is decided in plans that are kept, and the tests' pages are past it. Nothing counts how often each shortcut is taken.

## Results

| Run | 0.4.0's engine | After the fixes |
|---|---|---|
| Spellings, 120 questions from seed 0 | 34 of 190 cases differ and 19 crash, with joins/01 to 06 and 10 among them | none |
| Spellings, 1,000 questions from seed 100 | not run | none of 1,568 cases |
| 1,500 compositions from a throwaway generator, against the evaluator | 12 differ and 96 crash | none, nor in 3,200 more |

A case of spellings takes about a second of CPU, since each runs under several plans and cuts. With two to three times as many records, 600 questions took over six minutes on four cores.

## With an evaluator that shares no rewrite

| Run, against the evaluator | Disagreements |
|---|---|
| Strings, inner loops and composed queries, 400 cases each from seed 770000, on 8b4fafab | none |
| Inner loops, 4,000 cases from seed 910000, on 64c107ae | none |
| Joins, 600 cases from seed 0, in a build in which no join had room for its exact checks, so that each came under `Scrutiny` | none |

No grammar draws enough joins to come to `Scrutiny` by itself. The long runs of the other kinds, and of Saxon's spellings, weren't made.
