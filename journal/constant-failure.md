# The busy hour under constant failure

## The question for many machines

Does the busy hour's p99 stay within twice its calm value when a rack is cut off, through a rolling restart, and while a machine is lost every 30 s beside a slow disk and a lossy link?
One host can't say: there a lost worker gives its cores to the others, a new JVM compiles on theirs, and a dead process resets its connections where a dead machine is silent.
The smallest cluster that has racks to spare and machines to lose is 30 workers in five racks.
