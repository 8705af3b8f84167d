# copies/07: a projection answers past a limit of the source (no bug)

**Found by** a model comparing answers with and without projections. A `string-join` or a distinct count of 5,000 descendants in one group is answered from a projection, and gets `TOO_MANY_ITEMS` from the source.

**Cause.** Limits are those of the plan that runs. In a projection the descendants are children, for which the limit is higher, or there is none.

**Ruling.** The answer is right, so the manual says that this can happen. Refusing it would take a right answer away.

**Cost.** A report that works can get the error after an append, until its projection is built again.

**Test.** `ClusterProjectionsTest.anAnswerPastTheSourcesLimitIsRight` asserts the answer. The tester's script asserts equal outcomes, and so still fails.
