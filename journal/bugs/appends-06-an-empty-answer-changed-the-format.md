# appends/06: `--into` made XML of JSON rows on the day that there were none

**Found by** a model testing appends.

**How it showed.** A filter of JSON records by an XML document, or a list of attributes, made JSON Lines with a match and XML without. The next append got `WRONG_FORMAT`.

**Cause.** The first row chose the format. Without one, any nodes at all counted as XML elements.

**Fix.** `ListedItems` works out from the query, and from the formats of its documents, what its items can be. The rows decide only where XML elements and other nodes are both possible, as for `node()` or a collection of both formats.

**Cost.** None.

**Test.** `ClusterIntoTest`.
