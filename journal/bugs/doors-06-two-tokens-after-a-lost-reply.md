# doors/06: Python made two tokens after a lost reply

**Found by** a tester with a proxy that lost replies. The unknown second token counted as a live admin's, so the last known one could be revoked.

**Cause.** Python repeated every request, and this one has no key.

**Fix.** As in Java, it is sent once. If a connection was made and no answer came, the error says that it may have been carried out. A ticket would not do: the first reply had the only copy of the secret.

**Cost.** The admin has to list the tokens and revoke the lost one.

**Test.** `test_a_token_is_asked_for_once_though_its_reply_is_lost`.
