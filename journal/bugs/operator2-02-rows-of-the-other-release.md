# operator2/02 and 05: an upgrade gave an ID another release's rows, and refused rows that it had

**Found by** a model testing the operator's tools.

**How it showed.** A query with `store=true` was stopped by the upgrade after it had stored its rows. The new release adopted the ID and answered with 1 row, and the download had 20,000.
And for an ID that the old release had answered, part of its own first page, or a page of a result that was stored, got `QUERY_EXPIRED`.

**Cause.** [Only the answer recorded its engine](operator-05-pages-across-the-upgrade.md), and rows are stored before the answer is. The first page was served only at exactly its offset and limit,
and pages looked for a result with cut values where downloads store whole ones.

**Fix.** The engine's revision is part of a result's name, and a reader takes it from the recorded answer. Revision 0 keeps the old name. A field in the record would have let the two overwrite each other.
For another engine's answer, pages are cut from the recorded one, a download is made from it if it has every row, and a result without nodes serves for both kinds of values.

**Cost.** `DELETE` of a result asks the catalog twice as often. A download that is made from a page has dates as strings in Arrow. Such an ID's nodes are still served only as they were recorded or stored, cut or whole.

**Tests.** In `QueryServiceTest`, `rowsThatAnotherEngineStoredAreNotThoseOfThisOnesAnswer`, `anotherEnginesFirstPageIsServedInPartsAndAsAFile` and `itsDownloadServesPagesToo`.
