# A join that met one number among text ids blamed a good id

**How it showed.** One `parent_id` of a dump is 362, and the others are like `t1_a1`. A join with `name` failed with "a value has to be a number here, unless number() makes it NaN; found 't1_a1'". That rewrite gives no pairs at all.

**Cause.** Beside a JSON number every value has to be one, so the first word was at fault. The advice was that for a comparison with a literal.

| Option | Verdict |
|---|---|
| Always blame the number | The mirror image: one `"none"` among numeric ids would blame a good id |
| Blame the side that the census shows to be mixed | Both can be. And the node at fault would depend on how many names a document has |
| Count the types, and blame the rarer | A pass more, for a guess |
| Show both values | **Taken** |

**Fix.** An equality between nodes advises `string()`, with a test that keeps nulls from pairing. A check may have witnesses, which raise nothing but add their row to its message. Here one finds the first number that meets a word.
The node at fault is still the earliest word, so the evaluator is unchanged.

**Cost.** The witness is planned only where the census has numbers and words under the name on one side, and words on the other. It wasn't timed.

**Test.** `StrayNumbersTest`.
