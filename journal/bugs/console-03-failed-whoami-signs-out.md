# console/03: one failed request in a reload signed out and erased the drafts

**Found by** a model testing the console.

**Cause.** Any retryable failure of `whoami` took the path meant for a refused token. Any other failure left a blank page.

**Fix.** With a token that the tab already holds, the console shows the error and tries again every 2 s. Only a 401 or the button signs out.

**Cost.** None.

**Test.** "a reload that can't reach the coordinator at first keeps the session".
