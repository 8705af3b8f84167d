# record2/02: `status` was clean while a rolled-back worker lacked its chunks

**Found by** a model checking a record of clients' requests.

**How it showed.** A worker came back on an old image while the healer was copying. All five coordinators said that no data was at risk. Two losses, which a clean status allows, then destroyed a version.

**Cause.** `status` counted a copy if the catalog named it and its worker answered pings. Only the healer records damage, and only at the start of a pass, which lasts as long as its slowest copy.

**Fix.** Each coordinator's `Inspector` takes the inventory of a worker whose heartbeat shows a new start or a new corrupt copy. Until then that worker is a risk, and afterwards its incomplete holdings don't count.
The heartbeat is read before the inventory is asked for, so there is no window between "up" and "checked". The same look renews the census of results and drafts.
The healer also used to publish a census from the survey at the start of its pass, over newer ones. The later survey now wins.

Letting the healer survey beside its copying was the first idea. It shortens the window to a pass's interval, and an operator's script polls faster than that.
A full inventory by every coordinator every time would cost five times the healer's.

**Cost.** One full inventory of each worker for each coordinator, after either has started. `status` says "at risk" for that moment.

**Left.** Files that are deleted under a running worker show only at the healer's next pass.

**Tests.** `InspectorTest`, `CensusTest`, and `ClusterWorkerHealthTest.statusIsNotClean…`. At first only the inspector had a test, and `status` could have ignored it.
