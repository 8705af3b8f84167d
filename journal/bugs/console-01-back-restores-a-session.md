# console/01: Back brought a signed-out session back

**Found by** a model testing the console.

**How it showed.** Sign in, open another address, return, sign out, and press Back twice: the first page was alive, with its token.

**Cause.** The browser keeps a page that is left, with its heap, in its back/forward cache. Signing out cleared the tab's storage and the *present* page. Our tests couldn't see it, as Playwright turns that cache off.

**Fix.** A page that is left ends its session and empties itself, and reloads if it is shown again. All browser tests now run with the cache on.

**Cost.** Back reloads the console.

**Test.** "Back doesn't bring a session back after signing out".
