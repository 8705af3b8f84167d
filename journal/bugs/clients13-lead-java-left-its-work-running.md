# Java left an interrupted update running

**Found by** a tester, by reading. When its thread was interrupted or its callback threw, Java's `update`, `nest`, `queryInto` or fetch went on in the cluster, and could commit later. The command and Python call theirs off.

**Fix.** `CallingOff.ifAbandoned` aborts the upload in both cases, and keeps the thread's interrupt. Backups and restores use it too. A refusal or an outage aborts nothing, since the same ID may go on.

**Test.** `CallingOffTest`, against a stand-in for a coordinator.
