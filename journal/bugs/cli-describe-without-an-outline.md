# `describe` showed no outline

It printed the hint "there is no such request". The client gives a request that mustn't be repeated an empty streamed body, so that the JDK won't send it again. But the JDK turns a GET with a body into a POST, and the outline was the first GET to be sent only once.
The test looked for a name that the table of names also has, and so passed.

A GET now gets no body. `test_launcher.py` failed without the fix, and `EndToEndTest` now looks for the outline.
