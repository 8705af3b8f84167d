# timestamps/02: a timestamp in prose refused a search for a day

**Found by** a model testing the queries, as a lead.

**How it showed.** `[day = tokenize(text)]` got `MISLEADING_STRING` if any text had a timestamp among its words. 0.4.0 answered.

**Cause.** [timestamps/01](timestamps-01-text-and-instants.md) made words strings like any other, and a date beside a timestamp is refused as a slip. In prose it is none.

**Fix.** The survey of words also notes whether any is neither a date nor a timestamp. Then a timestamp among them is just unequal to a date. Words stay known as such in a variable or a filter (`Origins`).
A list of nothing but timestamps is still refused. So is a date among words that meet a timestamp, since it may be the first half of one with a space.

**Cost.** None was timed. Where a name may hold dates, a loop over words looks at one more of them in each tile.

**Tests.** `diary.jsonl.xq`, and two forms in `strings.grammar`.
