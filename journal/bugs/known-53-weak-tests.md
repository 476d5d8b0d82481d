# Tests that were loosened, failures that were never traced, and what was not run

A model collected these by reading the history. They are gaps in the evidence, and no wrong result is known from them.

| Gap | Where it stands |
|---|---|
| The gateway's bounds in an overload went from 220 ms to 450 ms | They follow a [change of design](../gateway-credit.md), and the manual gives the new figure. They were not tightened again |
| Seeds 62, 124, 186, 222 and 268 to 270 were closed with no confirmed cause | Their files are gone, so they stay unexplained. [Later failures](known-54-starved-fault-schedules.md) were traced |
| Some checks were narrowed or dropped | [One review](../changed-tests-review.md) lists them, and [another](../changed-fault-tests.md) the later changes. The builder's memory now [has a test](known-41-builders-memory.md) |
| Much of the release was never run | The simulator has since played 10,000 seeds. Real power cuts, an upgrade on several machines and an audit of a large run were not repeated |
| Some safety arguments have no whole test | No test runs an exit through three delays and an hour, and the searches for leaks see neither timing nor sizes |
