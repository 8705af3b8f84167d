# What analysts write first

## The problem

Some eighty queries were written from the docs alone against DBLP, Stack Exchange, OpenStreetMap,
Wikipedia and Hacker News files. About half were refused or were deliberate slips. The corpus cases
had all passed, so they had shown none of this. Two results were worse than a refusal:

- `max($p/position())` after `group by` gave 1 for every group, because the path was translated once
  for each member. It is now refused.
- A top ten by `order by $r/@Score descending` began 9, 9, 9 where the best score was 41. That is what
  the standard says: untyped values sort as strings.

## Decisions

| Case | Chosen | Not chosen, and why |
|---|---|---|
| Numbers sorted as strings | a hint, when the profile shows that the name holds only numbers | Sorting as numbers: one stray value in a later version would change the order of all the others |
| `min($p/year)` in a group by author | a group's path notes that members may overlap, and only counts and sums refuse it | |
| `tokenize` | a value that can be counted, compared and indexed on its own row | A row for each word: the engine's rows are the document's nodes |
| Date arithmetic | `to-unix-time` and `from-unix-time` | Durations: a further type in every comparison, and no help with JSON's timestamps |
| `return ($a, $b)` | refused, with the rewrite `[$a, $b]` | Reading it as a row: the standard's answer is a flat sequence |
| `@w = ../*/@w` | still fails with `MORE_THAN_ONE` | A look-up by parent and value: it would stop at 250,000 groups, and add a pass to `author = ../author` |

None of the options in the last column was built. The last two cases were accepted later, as a flat sequence and
by [sets of values](sets-of-values.md).

## Patterns

On 8.5 million texts in a 2 GB JSON document, with 8 worker threads on a busy 32-core AMD EPYC VM,
`matches(., '(^| )a.*b.*c$')` took 40 s where `contains(lower-case(.), 'ab')` took 2.3 s. `matches` now
first looks for a word that every match must contain. A whole-word search takes 1.3 to 2.3 s with it;
that same search wasn't timed before. A pattern with no such word gains nothing.
