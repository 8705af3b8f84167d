# storage/07: the monitor undid an acknowledged drain

**Found by** a model testing storage.

**How it showed.** In 7 of 170 drains of a worker that had just been stopped, it was `down` a little later, and no longer draining.

**Cause.** The monitor read the members, and then wrote a state over whatever was there by then.

**Fix.** Its command says that it is an observation, and sets only the [health](history-01-drained-worker-never-dead.md). `DEAD` and `FULL` count as observations from older coordinators too.

**Cost.** It holds from catalog format 3, so not while a voter runs an earlier release.

**Test.** `MandatesTest.aDrainAndAWorkersHealth…`. The storage simulation had mended this by hand, by draining a worker again when it recovered. It no longer does.
