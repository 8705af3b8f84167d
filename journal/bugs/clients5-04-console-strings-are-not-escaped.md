# clients5/04: the console quoted JSON strings without escaping them

**Found by** a model testing the fix for [leads-clients/04](leads-clients-04-json-values-look-alike.md), which caused it.

**How it showed.** The string `a"b` was shown as `"a"b"`.

**Cause.** The text was only put between quotes.

**Fix.** It is written as JSON, as attributes already were.

**Cost.** A line break in a JSON string shows as `\n`.

**Test.** "JSON values that have the same text look different".
