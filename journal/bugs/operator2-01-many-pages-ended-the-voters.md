# operator2/01: one reader's pages, asked for at once, ended catalog nodes

**Found by** a model testing the clients and the operator's tools.

**How it showed.** 400 threads each asked for a page of a stored result. Voters of 512 MB ran out of heap one after another, as the client failed over.

**Cause.** The fix for stress/07 let pages wait their turn, but counted only the blocks that a page reads. Three larger things were outside it:
- The ledger's entry, with a first page of up to 768 KiB, and a parsed copy. Every request fetched these, and *held them while it waited its turn*. The report didn't name this one; we found it by reading.
- The page as objects and as JSON.
- The reply, until the client has read it.

**Fix.** Only a few entries are fetched at once, and a request for other rows drops the first page before it waits. A page is encoded within its turn. A reply of over 64 KiB takes a share of an eighth of the heap until it is written, or gets 429.
A page that finds no turn is no longer computed instead. One gate around the whole request would have been simpler, but five long polls would have filled it.

**Cost.** A heap of 512 MB encodes about four pages at once. A poll that finds its query running looks it up twice, in memory.

**Test.** `ManyDownloadsTest`, with floods of first and of later pages.

**The first fix was not enough.** Its test passed on three cores, and so did the finder's script. On 32 cores the same test ended a voter. We guessed at Ratis's cache of replies, and then at replies kept by idle connections; both were wrong.
A heap dump showed 90 parked threads, each still holding the first page in a variable that it would never read again. We had assumed that the collector ignores those. The method that sees the page now returns before anything waits.
The dump also showed Jetty's cache of headers, at 100 KB for each open connection, which is now off.
