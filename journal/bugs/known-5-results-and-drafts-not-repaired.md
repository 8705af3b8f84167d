# Stored results and drafts were neither repaired nor drained

`known/5`, found by a model that listed the limits in the manual.

**How it showed.** A stored result whose version was removed, or what an open upload had saved, was lost when its three workers were lost one after another, or retired with `drain --wait`.
The drain's promise had been narrowed to fit.

**Cause.** Only committed versions have placements. These files' disks are written once, into a result's index or a checkpoint, and the healer looked only at placements.

**Fix.** A file's name says what it holds, so nothing needs recording. Each coordinator keeps a `Census` of the folders of open uploads, and lists a folder only when its digest in
the inventory changes. The healer copies a file that is short of three staying machines, at once for a drain and after the usual delay otherwise. `status`
counts such files as a risk, and shows `drained` only from a census taken after the drain began. Sealing adds the census's disks to the recorded ones.
A read of a result asks the recorded holders, and then the other workers.

Recording the new disks was the first idea. But saving progress renews an upload's lease, so repair would have kept results alive, and an index may itself be in files.
Runs that wait for a merge have two copies on purpose, so their upload's ID now marks them as not worth repairing.

**Cost.** Each coordinator asks every worker for those folders every 5 s. A surplus copy stays until its upload ends. A block that has left all three of its first workers is
found by asking workers in turn, which is slow on a large cluster. A file with no copy in reach is not in the census, so `status` doesn't count it.

**Test.** `DraftRepairTest` and `ClusterResultRepairTest`.
