# answers2/08: two `replace` calls, one inside the other, were refused

**Found by** a model testing the answers.

**How it showed.** `replace(replace(@c, 'USA', 'United States of America'), 'UK', 'United Kingdom')` got `QUERY_TOO_COMPLEX`, as "a string made of more than 256 parts".

**Cause.** To stay linear, a string may be at most 256 times as long as its source. A `replace` was taken to grow it by the replacement's length plus one, whatever the pattern.

**Fix.** It grows by the replacement's text over the shortest match, plus one for each group that is named. Calls that make a text no longer can be nested freely. The message and the manual name this limit.

**Cost.** None. The bounds of nested calls still multiply, so three or four that each lengthen a lot are refused. A limit that is checked while the query runs would take those; it wasn't tried.

**Test.** `composed.xml.xq` in `ExamplesTest`.
