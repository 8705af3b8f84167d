# review2/02: a page that was ranked first failed with `RESULT_TOO_LARGE`

**Found** by a model reviewing the design.

**Seen:** a page of 250 groups with keys of 200,000 characters, of which it showed five, failed if 500,000 other groups existed.

**Cause:** ranking first lists the winners' whole keys, under the limit that is meant for a user's rows. `Query.run` had no way back from that plan.

**Fix:** `Query.run` is a loop over attempts, none of which can come twice. If ranking first meets a limit on size, complexity or memory, the query runs again without it.

**Cost:** such a query runs once more.

**Tests:** `LateColumnsTest.keysThatAreTooLongToRankFirstDoNotFailThePage`.
