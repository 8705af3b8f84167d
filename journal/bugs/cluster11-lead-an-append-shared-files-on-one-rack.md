# cluster11's lead: an append was acknowledged with its shared files on one rack

**Found by** a model reading the code, and then shown in the simulation only.

**How it showed.** A version is stored while one rack is up. Two more return, and an append is acknowledged before the healer has moved anything. Losing the first rack loses the new version.

**Cause.** The append's check of its shared segments counted machines.

**Fix.** It also takes the healer's steps for groups that lack a rack. If no such rack answers or has room, the append goes on, as an ingest would.

**Cost.** The first append after a rack returns or is added waits until that document has been spread.

**Test.** `SharedFilesTest.andSpreadsItOverTheRacksThatCanTakeIt`.
