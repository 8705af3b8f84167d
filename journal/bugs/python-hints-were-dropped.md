# Python dropped the hints of most answers

**How it showed.** `scalar("shop", "count(//itme)")` gave 0 and nothing else. The command line says that no element has that name.

**Cause.** Only `query` returns a `Result`, which has the hints. The other methods return the bare value.

**Fix.** `scalar`, `rows`, `frame`, `arrow` and `download` issue each hint as a `HintWarning` at the caller's line. `query`, `nest` and `query_into` return theirs, and don't warn.

**Not taken.** An exception would break a program that counts a name which one day's document lacks. The warning's class lets a user ask for that.

**Test.** `test_a_hint_is_a_warning_at_the_callers_line`.
