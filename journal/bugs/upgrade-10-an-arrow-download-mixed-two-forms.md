# upgrade/10: an Arrow download across the upgrade mixed two forms

**Found by** a model testing the operator's tools, as a lead. In a column of mixed items, 0.4.0 writes a JSON leaf as a node, and 0.5.0 as its value. A download that was resumed across the upgrade had both.

**Fix.** Rows that an earlier engine answered keep the earlier form in Arrow. Parquet can't be resumed.

**Cost.** None.

**Test.** `QueryServiceTest.anotherEnginesFirstPage…` shows only that such rows are recognised. The cells were compared once across a real upgrade, and no test in the project has them.
