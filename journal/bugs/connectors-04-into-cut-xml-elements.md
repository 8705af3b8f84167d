# connectors/04: `--into` stored the first 200 characters of an element in a row

**Found by** a model testing the connectors.

**How it showed.** `for $p in //post return [$p/@id, $p]` was acknowledged. In place of each post the new document had `{"position":4,…,"cut":true}`.

**Cause.** The rows were written as a download is, in which an XML node is a description. Only a plain list was treated otherwise, and only if its first row was a node.

**Fix.** The writer of stored rows (`JsonCells.writeData`) can no longer describe a node: it writes the whole value, or refuses. If a stored column turns out to have XML elements, `WholeNodes` puts `serialize` around that column and the query runs again. So the row's own element is a string of its XML. Any other element in a cell is its value, as in every answer. The manual first promised more, which a tester caught (writes9/02).

Serializing every column that might be an element, before the first run, was the first plan. It would have changed `[$p/title]`, which shows a value. Only the table says which cells kept a node.

**Cost.** A query with elements in its rows runs twice. Those elements now have the limits of `serialize`, so large or nested ones are refused where they were cut.

**Test.** `ClusterIntoTest`, with each kind of node in lists, rows and mixtures.
