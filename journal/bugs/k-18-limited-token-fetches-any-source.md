# k/18: a token for some documents could fetch the sources of all

**Found by** a model that read the manual against its promises. The manual only warned of it.

**Symptom.** A `write` token for `forum-*` could fetch the payroll's source into `forum-x`, and query it. `allow = s3://b/day` also allowed `s3://b/daybook`.

**Cause.** Fetching and limited tokens were built apart. Workers check a source against `allow`, and never heard whose request it was.

**Fix.** A listing carries the token's glob, and so does each file that it finds, so redirects are judged alike. Such a token has only what `allow.GLOB` lists, which by default is nothing.
A prefix ends with a whole name, unless it ends in `*`.

**Dropped.** Refusing every fetch by such a token: its programs would have had no way to go on. Comparing globs, so that `allow.forum-*` covers a token for `forum-a*`: an exact match is easier to audit.

**Cost.** An upgrade step for those who fetch with limited tokens, or rely on a prefix within a name.

**Tests.** `WebSourceTest.aTokenForSomeDocumentsFetchesOnlyTheirSources` and `aPrefixEndsWithAWholeName`.
