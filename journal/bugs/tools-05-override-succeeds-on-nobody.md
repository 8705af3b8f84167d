# tools/05: `catalog override` exited 0 without having reached a voter

**Found by** a model testing the operator's tools, from an earlier one's lead.

**How it showed.** With the three remaining voters still starting, the command printed five `unreachable` rows and succeeded. The catalog stayed down.

**Cause.** Nothing counted the answers. Its 2 s deadline also included a cold process's first TLS handshake, so on starved cores running voters showed as unreachable, in `catalog status` too.

**Fix.** An override fails unless a majority of the seats took it. A command waits 10 s for the first answer, and 2 s more for the rest.

**Cost.** `catalog status` takes 10 s, not 2, if every voter hangs.

**Test.** `VoterHealthTest.anOverrideThatReachesNoVoterFails`.
