# clients11/06, clients11/08: codes were lost in a wide table, and made of JSON's strings

**Found** by a model testing the clients.

| ID | How it showed | Cause | Fix |
|---|---|---|---|
| 06 | Beside 1,500 columns, or one heading of over 128 characters, an append or `--into` forgot a column's codes. So `10e2` and `1000` were one group | The census pools such names. That one of them may have numbers was taken as proof that this one has | Only a listed name counts |
| 08 | After `--into` of a join with CSV, JSON's hashes sorted `1234567` before `0a3f9c2` | Any name with numerals and words passed for a renamed column of amounts | A name under which a source has strings of its own doesn't |

That first fix had a price: JSON's numbers under a name that isn't listed became codes, once CSV with text under that name was appended.
The census can't tell, so a `Survey` now reads the labels of the tiles. It runs only for a name that isn't the document's own column, where some unlisted name has numbers. `--into` does the same.

**Cost.** Such an append may open every tile once. While a node of 0.4.0 runs, it gets the retryable `OLDER_NODES`.

**Open.** A JSON string that the query renames can still pass for an amount. A fix is left to try: it needs to know where each column of an answer came from.

**Tests.** `ClusterDerivationTest`: `codesStayCodesBesideNamesThatAreNotListed`, `andSoDoNumbersStayNumbers`, `aNumberIsFoundAmongThousandsOfNames` and `theStringsOfJsonDoNotBecomeCodes`.
