# A join that met one number among text ids blamed a good id

**How it showed.** One `parent_id` of a dump is 362, and the others are like `t1_a1`. A join with `name` failed with "a value has to be a number here, unless number() makes it NaN; found 't1_a1'". That rewrite gives no pairs at all.

**Cause.** Beside a JSON number every value has to be one, so the first word was at fault. The advice was that for a comparison with a literal.

| Option | Verdict |
|---|---|
| Always blame the number | The mirror image: one `"none"` among numeric ids would blame a good id |
| Blame the side that the census shows to be mixed | Both can be. And the node at fault would depend on how many names a document has |
| Count the types, and blame the rarer | A pass more, for a guess |
| Show both values | Built, and taken out again: see below |

**Fix.** An equality between nodes says that either value may be the odd one, and how to find the numbers. It advises `string()`, with a test that keeps nulls from pairing.

**What failed.** A check got witnesses, which raised nothing but added their row to its message. One found the first number that meets a word, and all examples passed.
The random joins of `SeveralDocumentsTest` then found two messages that had the number under one cut and not under another, and a crash in `GroupTable` in a join of three. Neither was traced.
The wrong guess was that a witness finds a row exactly when its check does.

**Left.** The message still quotes the first word, and not the stray number. A second run after the failure, which only looks for the number, would leave the first plan as it is.

**Test.** `StrayNumbersTest`.
