# `eval FILE --limit 10 QUERY` was a usage error

It worked in a5670f57. When `eval` came to take several files, its arguments became one list with an arity of two or more, and picocli wants those first two side by side. We met it by trying the guide's commands.

The arity is now one or more, and the command counts them. `ConvertedUploadTest` has the case.
