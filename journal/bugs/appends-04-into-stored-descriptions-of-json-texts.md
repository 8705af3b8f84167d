# appends/04: `--into` stored descriptions of JSON texts and documents

**Found by** a model testing appends.

**How it showed.** `/json/_/a/text()` and `collection('j*')` stored `{"position":4,"kind":"text",…}` for each node.

**Cause.** That of [connectors/04](connectors-04-into-cut-xml-elements.md): any node without a JSON type was described.

**Fix.** A text, an attribute or a comment is its whole string in any format. A JSON document node is replaced by its value. Taking the text of its cell would have been shorter, but is wrong for a document that is one number or string.

**Cost.** A query that lists such a document runs twice.

**Test.** `ClusterIntoTest`.
