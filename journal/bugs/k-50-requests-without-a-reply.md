# k/50 and "a starved coordinator": requests got no reply, and the check passed

**Found by** a model that read the record of `check overload`: a pass with 4,243 requests without a reply.

**The check** now fails on any request of the crowd that has no reply in 8 s, unless its coordinator had been killed. Most of those thousands went to that one.
On five cores, 167 and 693 others remained in two runs, most of them sent in the first two seconds. Threads were dumped during the second run.

**Cause.** Queries were planned on the requests' virtual threads, which nothing preempts. A dump showed both carriers planning, and 96 requests waiting for one.
The next had 94 waiting for the tokens, since the catalog's calls need those carriers too. A request's `wait` began only after all that, and left out its pin.

**Fix.**
- `Planning` runs a few at a time on platform threads. A query takes its place first, so one that overload sheds is never planned.
- `wait` counts from the request's arrival. It bounds the wait for the catalog too, though to no less than 5 s (`CallerDeadline`). Large pins are exempt: one that is given up is sent again.

The check then passed twice, and both earlier runs had also failed their quiet user. His first answer still took 11 and 15 s of the 20 allowed, behind what the rush had started. The first refusals took up to 5 s.

**Cost.** Two more changes of thread for each query. A text that is refused holds a place while it is planned.

**Left.** Exports by path, appends' targets, `--into` and `nest` still plan on their own threads.

**Tests.** `PlanningTest`, `CallerDeadlineTest`, `UnansweredTest` and `spinecut check overload`.
