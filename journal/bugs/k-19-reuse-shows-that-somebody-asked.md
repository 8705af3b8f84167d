# k/19 and k/23: reuse shows that somebody asked, and disks aren't encrypted (open)

**Found by** a model reading the security page. Nothing was built for either.

| Option for k/19 | Why not |
|---|---|
| Leave `reused` out of the reply | The time of the reply tells the same |
| Put the user into the key | Release 0.4.0 promises reuse "whoever asked it" |

A reader learns only that an equal query ran on a version that he may read, and not who sent it.

k/23 would take a certificate for each node, a list of revoked ones, and keys for the disks. Those are new features, with new formats.

**Tests.** `SecurityLimitsTest` asserts these limits, which the page on security lists. None shows the shared certificate.
