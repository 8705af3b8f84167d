# strain/02: a burst of queries on a large collection stopped the catalog

**Found by** a model testing under strain.

**How it showed.** One reader sent 500 queries on 1,000 documents. Another user's trivial queries got `CATALOG_UNAVAILABLE`.

**Cause.** Each pin and each renewal wrote a hold, a count and a timer for every member, on the one thread that applies the log. Nothing limited how many such commands were sent at once, since they are small.

**Fix.** In two parts.

- `HeldSets`: the versions of a query are held as one set, named by a digest of their uploads, with one hold and one timer for the query. Only a set's first holder and its last touch its members. A renewal reads them only if something has been removed or converted since the set was last reviewed.
- `WideCommands`: a pin must still read the members. So a coordinator sends at most four such commands at once, and two of one user. One that waits for 10 s gets a 429.

A hold that is only the catalog's revision would make the first pin cheaper too. It was rejected: one unanswered query would then keep every version removed after it, of any document, for a week.

**Cost.** One user's queries on collections are pinned two at a time on each coordinator. A catalog in format 5 gets only the second part.

**Tests.** `CommandCostTest.queriesOnOneCollectionShareWhatItsMembersCost`, `WideCommandsTest`, and `ReadersTest.filesStayWhileAQueryIsUnansweredAndNoLonger`, which mixes pins, compactions and retention at random across the raise of the format.
