# answers2/08: two `replace` calls, one inside the other, were refused

**Found by** a model testing the answers.

**How it showed.** `replace(replace(@c, 'USA', 'United States of America'), 'UK', 'United Kingdom')` got `QUERY_TOO_COMPLEX`, as "a string made of more than 256 parts".

**Cause.** To stay linear, a string may be at most 256 times as long as its source. A `replace` was taken to grow it by the replacement's length plus one, whatever the pattern.

**Fix.** It grows by the replacement's text over the shortest match, plus one for each group that is named. Calls that make a text no longer can be nested freely. The message and the manual name this limit.

**Second fix.** The bounds of nested calls multiply, so a few that each lengthen a lot were still refused. A call that would pass the bound is now checked while it runs:
it stops once its result has 256 KiB, and is `STRING_TOO_LONG` there.

**Cost.** A test of each result's length, in the queries that were refused.

**Tests.** `composed.xml.xq` in `ExamplesTest`, `LongLiteralsTest`, and the rule `chosen` in `composed.grammar`.
