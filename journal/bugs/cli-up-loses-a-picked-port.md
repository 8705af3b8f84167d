# `up` lost a port that it had picked

Twice, on a host where many clusters were starting, a node failed with `CANNOT_LISTEN`. `up` picks a free port at random and lets go of it, and the node listens some seconds later.
Two launchers that each pick 14 of 16,384 ports in that time share one in about 1% of cases. We take that for the cause; neither failure was traced.

A launcher now holds the UDP port of each number that it picks. Holding the TCP port with `SO_REUSEADDR` would work only on Linux, and picking again after a failure would have to rewrite a catalog that is already made.
`PortsTest` failed without the fix.
