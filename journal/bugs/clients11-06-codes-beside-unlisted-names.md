# clients11/06, clients11/08: codes were lost in a wide table, and made of JSON's strings

**Found** by a model testing the clients.

| ID | How it showed | Cause | Fix |
|---|---|---|---|
| 06 | Beside 1,500 columns, or one heading of over 128 characters, an append or `--into` forgot a column's codes. So `10e2` and `1000` were one group | The census pools such names. That one of them may have numbers was taken as proof that this one has | Only a listed name counts |
| 08 | After `--into` of a join with CSV, JSON's hashes sorted `1234567` before `0a3f9c2` | Any name with numerals and words passed for a renamed column of amounts | A name under which a source has strings of its own doesn't |

**Open.** If JSON has numbers under a name that isn't listed, and appended CSV has text under the same, those numbers become codes. That is the price of the first fix: the census can't tell, and only reading the document could.
A JSON string that the query renames can still pass for an amount.

**Tests.** `ClusterDerivationTest.codesStayCodesBesideNamesThatAreNotListed` and `theStringsOfJsonDoNotBecomeCodes`. `andSoDoNumbersStayNumbers` is expected to fail.
