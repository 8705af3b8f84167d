# A worker that was dead during an upgrade stopped all updates and backups

**Found by** a tester, who upgraded a cluster of 0.6.0 with one worker of five down. Updates and backups got `OLDER_NODES` until an operator forgot that worker. Later compactions waited too.

**Cause.** Each of them waited while any member's record named an earlier release, though a dead worker gets no work.

**Fix.** `Backlog.hasOlderInService` leaves out dead workers, and coordinators that the catalog no longer serves. A worker that returns on the old release counts again. Conversions to a new chunk format still wait for every member.

**Test.** `BacklogTest`.
