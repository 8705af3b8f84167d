# leads-clients/05: two ways for a renewal to fail later

**Found by** a model testing the clients, by reading.

| Showed as | Cause | Now |
|---|---|---|
| a node with a new key and an old certificate started, and could complete no handshake | nothing compared the two | it refuses to start, and names the file. So does `init --renew` for `ca.key` |
| renewed certificates outlasted `ca.pem` | only they were issued again | the authority gets new dates under the same name and key, so old and new files trust each other |

**Cost.** One signature and its check for each key, when a node starts.

**Tests.** `CertificatesTest.aKeyOfAnotherCertificateIsRefused` and `aRenewalRenewsTheAuthorityAndOldAndNewTrustEachOther`.
