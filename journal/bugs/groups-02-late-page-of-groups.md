# groups/02: a late page of many groups ran the coordinator out of memory

**Found by** a model testing grouping on a cluster. The last ten of 2 million groups gave the final `QUERY_OUT_OF_MEMORY`.

**Cause.** `Plan.listPage` took groups to be on the coordinator anyway, which was true before the exchange. So it listed every row up
to the page's end, where sorted nodes stop at 100,000 and leave later pages to the stored result.

**Fix.** Groups have the same bound, so a page past it comes from the stored result. `eval` already stored for such pages.

**Cost.** Such a page now needs room for the stored result, as one of sorted nodes does.

**Test.** `ExchangeLimitsTest.aLatePageOfGroupsIsLeftToAStoredResult`.
