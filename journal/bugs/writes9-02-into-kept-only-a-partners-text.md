# writes9/02: `--into` stored only the text of a join's partner

**Found by** a model testing the fix of [connectors/04](connectors-04-into-cut-xml-elements.md).

**How it showed.** `for $o in //order, $u in //user where … return [$o, $u]` stored one of the two as XML, and the other as its text, without its attributes.

**Cause.** Only the row's own element stays a node in an answer, and only cells with nodes were stored whole.

**Fix.** `WholeNodes.columnsOfRecords` asks the document which columns a text can't stand for. `ElementCells` tells items from fields: a loop's variable, a look-up and an ancestor are items.
A column of items is XML if any has attributes or children. A column of fields is XML only if, besides, none has text of its own.

Serializing every element with attributes or children was considered. It would turn MediaWiki's `<text bytes="12">`, and each title of DBLP that has an `<i>`, into markup. So such a field is still its text, as the answer shows it.

A model testing the fix found that a partner with a default was still cut if a `let` or `head` gave it (queries10/04). Those are now followed, unless a name is bound twice or a grouping comes between.

**Cost.** Rows with XML elements take further queries that give one number each: usually one, and three or more if a column has records. Whole elements have the limits of `serialize`, so partners that nest are now refused.

**Test.** `ClusterIntoTest`.
