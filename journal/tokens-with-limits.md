# Tokens for some documents, or for a time

## The problem

Any token could read every document, for ever. A limited one must learn nothing of the others, not even their names, and names turn up in many places: lists, `status`, a query's history and text, stored results, uploads and errors.

## Options

| Option | Verdict |
|---|---|
| Check the document of each query, result or upload that is fetched by its ID | Not built. It costs a read of the catalog on each route, a route could be forgotten, and a clash of IDs (409) would still tell |
| **Make the owner of those the user and the glob together** | Chosen. Users were already kept apart, so only the routes that take a document's name need a check, and one function reads all such names |

The price is that a person's tokens with different globs share no history, and each has its own share of the cluster. An admin makes those tokens, so that is theirs to decide.

A hidden document gives `NO_SUCH_DOCUMENT`, as a missing one does. `ClusterAccessTest` compares the two replies on every route.

Expiry is checked by the coordinator's clock, and not in the catalog, whose log must replay the same at any time. A token that expires doesn't count as the admin's that must remain.
Limits are refused until every node runs this release, since an older coordinator would admit the token and pass over them.

## Reading some and writing others

An analyst who saved a result needed the role `write` on a glob that also covered its source, and so could remove that. A token now has a second glob, of what it may change.

- What it may change it may also read. An append's errors, an update's counts and `--under` all tell of the content, so a name that could only be written would be no secret.
- The check is in `Guard`, for every route of the role `write` that has a document in its path. The first idea was to use the one function that reads a name to store under, but removal, retention, purge and projections read theirs as a query does, and would have stayed open.
- Both globs are part of the owner. Otherwise a narrow token could commit or abort an upload that a wider one of the same user had begun, since those routes name no document.
