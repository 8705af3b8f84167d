# engine/01, stress/01: a case-blind range never compiled, and wedged coordinators

**Found by** two models, one testing the engine and one testing overload. `matches(., '^[a-zÀ-ỹ]+$', 'i')` got no reply, ignored its
deadline, and held a core for ever. A few retries left the coordinator answering nothing.

**Cause.** Patterns were rewritten as text for RE2/J, which walks each character's cases until it is back at the first. It mixes a table of
Unicode 6 with the running JDK's mappings, and from U+1C80 that walk never returns.

**Fix.** Five bugs came from that one arrangement (engine/01 to 04, review/01), so RE2/J no longer runs in the product. `TermReader` reads XPath's
syntax itself, and still takes what the release took beyond it, such as `\pL` and a lone brace. A class is a predicate that is asked
once for each character met, so a range costs nothing to compile. `CaseVariants` has the standard's definition: the same lower or upper case.

Folding the cases in the rewritten text was the other plan. It would have written classes like `[Aa]`, which RE2/J gets wrong (review/01).

**Cost.** The first case-blind pattern in a process builds a table. The dotless `ı` is now a case of `i`, so under the flag an `i` breaks up the word
that a search skips by, as `k` and `s` already did.

**Test.** `PatternsTest.matches`. RE2/J stays in `RegexesTest`, as a second opinion where the dialects agree.
