# storage9/06: a redirect that was cut stored another file

**Found by** a model testing the fix of libs/02.

**Symptom.** `Location: /export?day=12` was cut after `day=1`. Both had one ETag and no length, so day 1 was acknowledged. Other cuts gave final errors.

**Cause.** That of libs/02. A redirect needn't have a body, so nothing followed to show its headers whole.

**Fix.** A `Location` is believed if another header follows it. Otherwise the request is sent again, until two in a row have one length, or four have been sent.

**Cost.** One more request for each redirect whose last header is `Location`. Two cuts in a row at the same byte of it would still pass.

**Test.** `RemoteFilesTest.andSoMayARedirect`.
