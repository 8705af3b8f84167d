# A key with two colons got a syntax error with no rewrite

**Found by** a model that compared the product with public bug reports. OpenStreetMap has `parking:lane:both`, and settings have `db::port`.

**How it showed.** "expected ']' but found ':'", or "expected an axis". Neither said how to match the key.

**Cause.** A name has at most one colon, so the lexer cuts such a key into several tokens. The advice for keys only knew those that parse.

**Fix.** Where the parser stops at a colon that touches a name, `Slips` puts the touching tokens together again and offers `*[name() = '…']`.
A key that does parse, such as `parent::id`, counted nothing in silence. `JsonSlips` now refuses it if the document has that key.

**Cost.** None where the census lists the names.

**Test.** The rows for `colons.jsonl` in `files.tsv`.
