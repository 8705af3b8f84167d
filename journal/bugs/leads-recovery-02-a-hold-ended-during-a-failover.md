# A table's hold ended while its client was failing over

**Found by** a model testing the clients, once: with two of three coordinators cut off, Python's `rows` under `keep 1` ended with `NO_SUCH_VERSION`.

**Cause.** An answer held its version for 30 s. A client renews after 10, and a coordinator that is cut off from the catalog takes 10 s to say so. Two of those use up the hold. This was worked out from the code, and not run again with real cuts.

**Fix.** The hold lasts 60 s. That also covers two coordinators that say nothing, to which Python gives 15 and 30 s. It serves the console and older clients too.

**Cost.** A retention frees a listed version's files up to 30 s later.

**Test.** `RowsHoldTest` reads after 55 s, and still wants the files gone after 60.
