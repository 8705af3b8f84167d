# Patterns, and the values of nested elements

**The problem.** `matches` without a required word cost 20 to 70 CPU *seconds* a GB, 40 ns a character and more, in RE2/J's
simulation of a nondeterministic automaton. And on elements with children, `matches` and `lower-case` read each value
whole: the same text once for each ancestor, up to 256 KiB a row on a chain.

## Options

| Option | Verdict |
|---|---|
| `java.util.regex` | backtracks, so it isn't linear |
| Lucene's or dk.brics's automata | they determinize ahead, which is exponential for `a.{20}b`; they have no anchors, and find no preferred match for `replace`; and their classes and case folding would have to agree with RE2/J's |
| our own lazy automaton, with RE2/J for everything about characters | chosen |

The first two were weighed on paper. What we wrote is only the structure: sequences, choices, repeats and anchors. RE2/J
still validates the pattern, is asked once for each character met which of the pattern's classes hold it, and finds
capturing groups. `RegexesTest` holds the two against each other; 600,000 random draws of a pattern found no difference.

CPU ms a GB of `threads` as XML, on 2 vCPUs of a shared AMD EPYC VM (family 26), before (commit 5a5f30b) and after:

| On each `text` | Before | After |
|---|---|---|
| `contains` | 338 | 269 to 314 |
| `matches(., 'dob[a-e]ke\|zim.*ta')` | 20,785 | 362 |
| `matches(., '\w{7,}\|\d+')` | 55,959 | 1,088 |
| `matches(., 'Dobeke', 'i')` | 2,895 | 266 |
| `tokenize(., '\W+') = 'the'` | 24,690 | 1,098 |
| `count(tokenize(.))` | 19,816 | 1,109 |
| `contains(lower-case(.), …)` | 982 | 671 |
| `normalize-space` | 2,517 | 660 |
| `replace` of a word | 3,108 | 1,054 |
| `translate` | 5,100 | 985 |

A pattern's required words, now up to eight, are sought in a column's whole block before any value is looked at. That did
little for `contains` itself: LZ4 was 41% of its profile and the search 27%. Going much further needs a format that can be
searched without unpacking it.

`replace` first got no faster, since finding a match stepped through state objects. Sharing the table of `matches`, and using
the needle for a plain word, gave the figure above. A replacement with `$1` still runs RE2/J on the values that match.

## Nested values

What a text does to a search is a relation on the automaton's instructions, whose size depends on the pattern alone, and
relations compose. So `matches` has a summary like any other scan. Deterministic states couldn't serve, since each worker
numbers its own. Inside a tile every element starts a search, and searches that reach the same state go on as one.

A change of case is applied to each stored text, and the test then sees its usual abridgement. That is wrong for one letter:
whether `Σ` becomes `σ` or `ς` depends on its neighbours, which may be in another text or fragment. A test that can tell those
two apart takes the whole value.

Through the API on 4 workers, 300 MB of `versions`, 1.1 million deep, took 1.13 times as long as `records` for `matches` and
1.24 for `lower-case`. Both used to be refused there.

The other uses of a whole value have no summary. A limit on each value's length doesn't bound them: 200 KB at the bottom of a
chain is within it, and is read once a level. A limit on nesting would refuse small, deep discussions that cost nothing. So
the limit is on the total: the values together may come to 16 times the text below them, plus an allowance. Both totals are
summed in the pass that already gathers the text, so the refusal comes before the work and doesn't depend on the cut.
Within the limit a deep document can still cost several times a shallow one.
