# Tests that were loosened, failures that were never traced, and what was not run

A model collected these by reading the history. They are gaps in the evidence, and no wrong result is known from them.

| Gap | Where it stands |
|---|---|
| The gateway's bounds in an overload went from 220 ms to 450 ms | They follow a [change of design](../gateway-credit.md), and the manual gives the new figure. They were not tightened again |
| Seeds 62, 124, 186, 222 and 268 to 270 were closed with no confirmed cause | Their files are gone, so they stay unexplained. [Later failures](known-54-starved-fault-schedules.md) were traced |
| Some checks were narrowed or dropped | [One review](../changed-tests-review.md) lists them, and [another](../changed-fault-tests.md) the later changes. The builder's memory now [has a test](known-41-builders-memory.md) |
| Much of the release was never run | The simulator has since played 10,000 seeds. Real power cuts, an upgrade on several machines and an audit of a large run were not repeated |
| The fault harness accepts a replaced receipt key's signature | `every_key_is_replaced_under_load_and_its_thief_is_left_with_nothing` requires the new key's |
| No sync really failed in a test | One does in the script `fill_announced_after_failed_sync` |
| No test runs an exit through three delays and an hour | The hour is of real time, so none can in CI. `outrunning.rs` plays each round, and `exits.rs` the freeze |
| No test stages the whole race of rejoining in a group of five | It needs a vote to be held back for 2 s between two members. Each side has its unit test in `survey.rs` |
| The searches for leaks see neither timing nor sizes | The script `status_shows_trade_time` checks one timing. The rest is open |
| Old logs were replayed only from fixtures | The script `generated_old_logs` sends an earlier release thousands of generated calls, and replays its log and snapshot. It needs that release, so CI skips it |
