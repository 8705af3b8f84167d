# Three ways in which the Java client gave up, or didn't

**Found by** a model reading the clients. Each test failed before its fix.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Reading a closed export asked for it again | `ResumingStream` took its own closing for a break | It remembers that it is closed | `BrokenRepliesTest.aClosedExportIsNotAskedForAgain` |
| A body that is sent whole failed at its second break, if that came 30 s after the first | Patience is renewed by progress, and such a body saves none | The first four failures each renew it | `UploaderTest.aBodyThatOutlastsThePatienceSurvivesASecondBreak` |
| A damaged record in a handshake gave the final `UNTRUSTED_CERTIFICATE` | Any security exception counted | Only a `CertificateException` does | `DamagedHandshakeTest` |

The last passed under TLS 1.3, and under 1.2 with its usual ciphers. It takes a CBC cipher, as a proxy may choose.

**Cost.** A body that always fails is sent at least five times.
