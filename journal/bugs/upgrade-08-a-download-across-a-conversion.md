# upgrade/08: an Arrow download across a conversion had prices 1,000 times too large

**Found by** a model testing the upgrade from 0.3.0.

**How it showed.** During a slow download the version was converted, and the stored result deleted. The command went on and exited 0, with a valid file whose later decimals were wrong.

**Cause.** A column's scale follows from the version's census, which a conversion counts afresh. The result was stored again with five places in place of two, and later ranges come without a schema.

**Fix.** The first storing of a result notes its columns' types in the catalog, and each later one takes those. The rows are the same, so they fit. A field in the query's entry would have been tidier, but conversions wait for the last voter, so the first storing is typically in an older format. The note is therefore an upload's record, which every format keeps.

**Cost.** One more entry of the log for each storing, and a record of about 200 bytes that stays.

**Test.** `StoredResultsTest.aResultThatIsStoredAgainKeepsItsFirstTypes`.
