# tools/03: two wrong clocks and a restart kept the cluster down

**Found by** a model testing the operator's tools, and as record/05 by one that recorded requests under faults.

**How it showed.** After a power cut two voters started with clocks 40 days behind. They showed as unreachable, nothing was served, and no log named the cause.

**Cause.** Certificates begin 30 days before `init`, and each handshake checked them against the node's wall clock. The fault budget lets clocks jump anywhere.
The checker's jumps reach 40 days, but it never combined one with a restart, and open connections aren't checked again.

**Fix.** A node checks a peer's chain at the date on which the peer's certificate begins. That also serves certificates that exist already, which a wider span for new ones would not.

**Cost.** A node's certificate never expires for other nodes. It had ten years, and there is no revocation, so little was resting on that. Clients still check the API's dates.

**Test.** `CertificatesTest.aNodeIsKnownWhateverTheDate`.
