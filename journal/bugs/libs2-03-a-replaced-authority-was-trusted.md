# A replaced authority was still trusted

**Found by** a tester of 0.6.0.

**How it showed.** After the PEM file was replaced, workers refused the new certificate and trusted the old one.

**Cause.** Clients were kept while the settings were the same, and those have only the file's name.

**Fix.** The file's content is part of the settings.

**Test.** `RemoteFilesTest.anAuthorityThatIsReplaced…`.

**Cost.** One more small file is read for each request.
