# leads-clients/04: the console showed null, "", [] and {} alike

**Found by** a model testing the clients.

**Cause.** It showed a node's text, and not its `jsonType`. So 1 and "1" were alike too.

**Fix.** A string is quoted, and the others show as `null`, `[…]` and `{…}`. A cell doesn't say whether an array or an object is empty.

**Cost.** None.

**Test.** "JSON values that have the same text look different".
