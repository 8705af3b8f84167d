# k/10: three things were left out without an error

**Found** by a model that listed what the manual had left open.

## Namespace declarations, by `serialize`

**Cause.** Declarations are no nodes, and an element's own tile doesn't have those of its ancestors.

**Fix.** `NamespaceScan` carries them down. The outermost element declares all that is in scope, as in `export --path`, and the others their own. Only the prefixes in use wouldn't do, since a value such as `xsi:type="k:T"` uses one too.
A summary is bounded by the limit on the text. Each name counts with its longest namespace so far, or else the cut would decide what is too long. The reference evaluator now keeps declarations too.

A model testing the queries found two faults in that. A scope walked every declaring ancestor in its tile, which was quadratic on a chain that repeats `xmlns` (queries11/03), so `Declarer` merges them as it goes.
And `--into` wrote `xmlns=""` before a document node's root (queries11/05).

**Cost.** One more scan for `serialize` on XML, and longer texts. It wasn't timed.

**Tests.** `SerializeTest.xmlWithNamespaces`, `DeclarerTest`, `ClusterDerivationTest.soDoThoseOfWholeDocuments`, `SubtreesTest.soDoesOneThatIsSerializedFarBelowThem` and `TablesTest.aSerializedElementDeclaresItsPrefix`.

**New elements.** As in 0.4.0, `<o xmlns="u">{/r/a}</o>` put an `a` that had no namespace into `u`. The copy now gets `xmlns=""` if the nearest `xmlns` of the new elements around it isn't empty, by the writer that stored rows use. Other copies are unchanged.
Its tests are `SubtreesTest.aCopyStaysOutOfANewDefaultNamespace`, and four queries in `SerializeTest`.

## What a root passes on to its children

Entries below `<feed xml:lang="de">` became English when they were appended or joined to an English feed. XML applies `xml:lang`, `xml:base` and `xml:space` to descendants, as it does namespaces.
So such a root now gets `DIFFERENT_ROOTS`, unless the target has or inherits the same value. The first check passed over the ancestors between the root and the target (queries12/03), so a query now finds the nearest. That costs such an append one more query.
The tests are `ClusterDerivationTest.anAppendKeepsTheLanguageThatItsRootPassesOn` and `JoinTest`.

## The other attributes of a root

An append or a later file lost the `day` of `<feed day="2">`. The target may have another value for the name, and the children would change if they got it, so nothing can keep it. Release 0.5.0 left that open, lest a refusal stop daily files. That was wrong: nobody was told of the loss.

**Fix.** Each attribute must be on the root that is kept with the same value, or the source gets `DIFFERENT_ROOTS`. Below the root, the target's attributes count first and then the document root's, as namespaces do. `--drop-root-attributes` asks for the loss, and is recorded with the upload, since any coordinator may commit it.
It doesn't cover the three inherited ones, which would change what the children mean. Joined files compare values as they are written, which can only refuse too much.
A worker of 0.5.0 reports only inherited attributes, so the append compares their count with the census of what it leaves out, and waits for the upgrade if some are missing.

**Tests.** `JoinTest.aLaterRootLosesNoAttributeUnasked`, `TableOptionsTest.aRootLosesItsAttributesOnlyIfAsked`, `TablesTest.anAppendBelowTheRootComparesItsAttributesWithTheTargets` and `ObjectStoreTest.optionsAndStoredTypesReachEveryWorker`.

## No bug: a whole record after the damage on a line

`--skip-bad-lines` promises to leave out just the malformed lines, whole, and reports them, so a program that mends the reported lines would store such a record twice. And in `{"a":{"a":2}` nothing tells a second record from a member of the cut one.
Its test in `TablesTest` is expected to fail.
