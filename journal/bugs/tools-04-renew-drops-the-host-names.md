# tools/04: `init --renew` dropped the API's host names

**Found by** a model testing the operator's tools.

**How it showed.** After a renewal by the manual, each restarted coordinator failed its clients with `UNTRUSTED_CERTIFICATE`.

**Cause.** The new certificate had only the names on that command line.

**Fix.** It keeps those of the `api.pem` that it replaces.

**Cost.** To drop a name, delete `api.pem` first.

**Test.** `CertificatesTest.aRenewalKeepsTheHostNames`.
