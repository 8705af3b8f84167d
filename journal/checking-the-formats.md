# The formats against their specifications

We read the tokenizers beside XML 1.0 (fifth edition, most of sections 2 to 4.3), Namespaces in XML (sections 5 to 8) and RFC 8259. We also ran two public
suites whole, each file in chunks of several sizes. [Formats](../docs/reference/formats.md) lists the departures that stay.

| Suite | Cases | Result |
|---|---|---|
| W3C XML, those for this edition that need no external entity | 753 well-formed | 752 accepted. One names an undeclared entity, whose text we won't leave out |
| | 927 not well-formed | 924 refused. Three misstate their encoding, and are read by their bytes |
| | 263 with a canonical form | the same nodes, but for comments, the order of attributes and one instruction inside a DTD |
| Its cases for namespaces | 24 well-formed, 24 not | 47 accepted. Names match as written, so those rules aren't checked |
| JSONTestSuite | 95 valid, 188 not | all accepted, all refused |

## What it found

| Fault | Why it was missed | Fix |
|---|---|---|
| The default `caf&eacute;s` was stored as `cafs` if that entity wasn't declared | the JDK's parser refuses this only until the DTD has an external part | `LostReferences` |
| 305 valid documents were refused for names in their DTD | the JDK's parser has the fourth edition's names | `NameEscapes` |

For the first, a validating parser would report the reference, but only in a message's words. So the DTD is parsed again with its references disguised.
For the second, the parser's XML 1.1 mode has the right names, but other line ends and characters. Escaping moves the columns of errors and multiplies
the text, so it is tried only after a refusal.

## What small inputs hid

Millions of fuzzed inputs of up to 400 bytes had found nothing in the quick loops. But a value is cut only past 64 KiB, and the fault checker's uploads then
met a crash in a slice that starts inside one. The fuzz targets now stretch the byte 0x7F into such a value, and vary the tile size. With the crash's fix taken out,
the JSON target found it on a first seed; the XML target didn't in two minutes. They run about fifteen times fewer inputs a second.

A 1 GB text node, sent by four connections to a slow cluster, showed another. A range that began inside it had no ground for a guess, so the coordinator
replied in mid-body, and the client saw only a broken connection. It sent the range again until its patience ran out. The coordinator now reads on to the value's end.

## The last runs

Jazzer then ran each target for 20.5 minutes on the code of commit cb0f4bf, and found nothing: 414,000 inputs of XML, 273,000 of JSON and JSON Lines, and
388,000 queries. Each began with the inputs that earlier runs had kept. The longest of those tried 7.9 million of XML and 6.3 million of JSON, without stretching.

Three samples were saved again in 110 ways, with other encodings, line ends, spacing and spellings. Each gave the same answer, an answer that
followed a change in its data, or a refusal that named the cause.

## What is read without an error, and why

Three cases gave a document that differs from what a validating reader would see, with only a note in the manual.

| Case | Decision |
|---|---|
| A DTD given with `--dtd` includes a module by name | Now refused, naming the module. The user asked for that DTD, and got part of its defaults |
| The document names a DTD or a module that wasn't given | Still read. XML allows it, PubMed and JATS files all do it, and nothing in the file says whether the DTD has defaults. An entity that it would have declared is refused. A count of an attribute that only the DTD supplies is a count of those written |
| Half a surrogate pair in JSON | Still U+FFFD, the mark for a lost character. Text that was cut inside an emoji has them, and refusing would lose a dump over one. Two strings that differ only in such halves become equal |

The last two were weighed again, against the rule that a query gives what its author meant or an error. Both stay.

**A DTD that isn't given.** XML lets a processor that doesn't validate leave the external subset unread, and the expected answers for the real PubMed
and JATS files are those of the attributes as written. To refuse the file would refuse those. To refuse only the queries that a default could change would refuse
every test of an attribute that some element lacks, since any of them might have one. So the answer is true of the file as it was given, and
differs from a validating reader's only by attributes that stand in another file. `--dtd` gives those.

**Half a pair.** XPath 3.1's `parse-json` and `json-to-xml` give U+FFFD for it, and `HalfSurrogatesTest` holds the engine to Saxon there, equal strings included. (Saxon drops a half that stands just before a whole pair; we mark that one too.)

| Other way | Against it |
|---|---|
| Refuse the document | a dump is lost over one text that was cut inside an emoji |
| Store the half as three bytes, as WTF-8 does | stored text would no longer be UTF-8. Whatever makes a Java string of it would merge halves that kernels on bytes tell apart, so an answer could depend on the plan |
| Map halves to private-use characters | those are legal in JSON too, so two real strings would become equal instead |

The price is that an export has U+FFFD where the half was: the ten bits that said which thousand characters the lost one was among are gone.
