# A console that outlives its coordinator

## The problem

A page called only the coordinator that served it. When that died it offered no other, and when it froze the page showed nothing for 30 s. The cluster didn't even know its coordinators' URLs: those inside catalog nodes aren't members.

## Options

| Option | Verdict |
|---|---|
| Show links to the others | Not enough. Each is another origin, so the user signs in again and loses drafts and downloads |
| Navigate there, with the token in the URL's fragment | Not built. The token would enter the browser's history |
| **Stay on the page, and call another coordinator across origins** | Chosen. Every request of the console is safe to repeat, and any coordinator adopts a query's ID |

The API therefore allows any origin. That grants nothing, since the token is a header that no browser adds by itself. The page's content policy lists the coordinators, where `connect-src *` would have been simpler and would have let a script send a token anywhere.
Coordinators ask one another for their URLs. Putting them in the catalog would have needed a record for voters, and a new command.

A slow reply doesn't show a frozen coordinator, since a range of rows may take minutes. So the page probes `/ready` beside the request, and leaves only if that fails and another's succeeds.

## Opening a node after an append

A node's children were a new query on the result's version, which a retention may have removed though the result still holds its files. Falling back on the latest version would open the wrong node: an append under an element shifts all later positions.
A follow-up now runs on the version that the first query holds, as its later pages do.
