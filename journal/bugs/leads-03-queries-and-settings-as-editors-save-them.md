# leads/03: queries and settings, as editors save them

**Found by** a model testing the operator's tools, which saw the last row once, and by saving each text file that the product reads as Windows does.

| Input | Showed as | Now |
|---|---|---|
| a query with a byte order mark | "there is no function count; did you mean count?" U+FEFF is a letter in XML's names, so `a/b` looked for another name, and found nothing | the lexer skips it, for every client |
| a query on standard input, with CR LF inside a string | the string had a CR that the same file from Unix lacks | read as LF. Over the API a CR stays, since a string has no other way to hold one |
| a node's settings with that mark | "unknown key 'role'; the keys are role, …" | read |
| the same in Latin-1 | `MalformedInputException: Input length = 1` | "is not UTF-8" |
| a voter's port of 99999, an empty `machine`, `api = maybe` on a coordinator | a stack trace, or a node that ran | refused at the start, by name |

**Cause.** Only documents and parameters had been tried in such forms. The settings' constructor checks a key by reading it, and three were missing from its list.

**Cost.** A node with `machine =` and no value no longer starts. All such workers had counted as one machine.

**Tests.** `ParserTest.aByteOrderMarkIsNoPartOfTheFirstName`, `LocalCommandsTest.takesTheFormatFromTheName…`, `NodeConfigTest.aFileMayBeSavedOnWindows` and `mistakesAreNamedAtOnce`.
