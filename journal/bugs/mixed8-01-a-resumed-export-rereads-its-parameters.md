# mixed8/01: Java's resumed export of subtrees read its parameters again

**Found by** a model testing the fixes of exports and parameters.

**How it showed.** A wrong answer, with no error. The reply to `//p[not(@id = $ids)]` was cut once, and the caller had cleared its list by then, or the list could be read only once. The export had 100,000 elements for 99,997.

**Cause.** The retry built its body from the request anew, to add the version. Its checksum covers only the bytes that were already read, and those were the same for both queries.

**Fix.** The body is written once, and a retry adds the version to those bytes, as the Python client does. Java's queries and `explain` already wrote theirs once.

**Cost.** None.

**Test.** `BrokenRepliesTest.andWithTheParametersThatItBeganWith`.

**The same mistake elsewhere.** Python wrote a query's body again when a restored catalog asked for a prefix on its ID, and a generator was empty by then. That body is now written once too.
`test_only_an_id_of_its_own_is_replaced_after_a_restore` fails without that.
