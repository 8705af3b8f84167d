# groups/05: groups read a table before its pass had run

**Found by** a model testing grouping on a cluster. With 100,000 authors, `… group by $a := $p/@author where count($p) > 1 return
[$a, $p[1]/@date, max($p/xs:date(@date))]` gave `null` for every first date, with status 200. Rankings and totals went wrong in the same way.

**Cause.** One array held both finished results and the partial results of the running pass, and "finished" meant "not null". The
driver put empty partial results there before it computed what the pass needed from earlier ones. A round over spread groups takes
along every sink whose inputs are finished, so it took along sinks that read the coming pass's empty tables, and kept what they gave.

**Fix.** A pass keeps its partial results to itself. `Exchange.finish` is the one way in which a result becomes visible, for passes,
rounds and the driver's own sinks alike, and it refuses a second result for a sink. So no kind of sink can see a table early.

**Cost.** A sink that was wrongly taken along now takes a round of its own.

**Tests.** Three queries in `ExchangeTest`, of which two failed before. The random queries had missed it, though they do run on
exchanging workers: few of them group and then need several passes. `RandomExchangesTest` draws only such reports.
