# An outline, and opening a node

`describe` listed names without saying which lie under which.

| Option | Verdict |
|---|---|
| Count paths at ingest | Not built. A slice doesn't know its ancestors, and stored versions would have no outline |
| A query that groups all nodes by name and parent's name | Not built. It is exact, but a look at a document would scan terabytes |
| **Walk the first 2 million nodes** | Chosen. It costs the same at any size, and works on every stored format. The list of names still has the exact counts |

A key that first appears later is missing from the outline, which says that it is of a prefix.

A recursion is folded where a name *and its parent's* recur. By one name, every array within a record would fold into the record, since all items are called `_`.

The console opens a node with ordinary queries, through `has-position`. A route of its own would have needed its own admission, retries and paging.
