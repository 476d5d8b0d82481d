# What was checked for release 0.7.0

**Neither `.ci/long` nor `.ci/full` has run as a whole on the release.** Models ran parts of them on earlier builds, mostly on busy cores.
On 1ba7c5e5, `.ci/run --full` was ended after 103 of its 818 cluster tests, as the machine's host was taking two fifths of its cores. None of those had failed, and they included the Python client and the wallet in Firefox.
One of the README's tests had, through a race in moving the ledger's archive that is now fixed.

## The parts of `.ci/long`

| Part | Build | Result |
|---|---|---|
| `upgrades`, from 0.6.0 | b1623117 | All 14 passed, two of them only in a second run on quieter cores. `rolling_upgrade_trades.py` made 2,489 calls and 2,176 swaps, and none was refused |
| `upgrades`, from earlier builds | | The 24 cases were not run. The fixtures of every release are in `.ci/run` |
| `ignored`, the 92 long scripts | b1623117 | 77 passed at once, and 12 more in a second run on quieter cores. `load_queues_behind_poor_maker.py` found [a bug](busy-maker.md) that is now fixed. `one_client_fills_provers.py` and `thousands_of_fills_offline.py` failed on full cores, and were not played again |
| `ignored`, the Rust tests | | Not run |
| `rolling` | 789e0699 | Its patch applies and compiles. Its tests were not run |
| `demo` | e9e6d2c9 | Passed in 244 s |
| `traffic` | 812e4f93 | [Passed](promises-checked.md#before-release-070) with real proofs |
| `controls` | | One of 570 was played. It failed through that same bug, and passes now |
| `seeds`, `disk`, `sweeps`, `tight` | | Not run |

The fixtures were written by 812e4f93 with the version set to 0.7.0.

## What the last testers found

Three models that had written none of the code tested the last day's changes on real processes. They found a lost cancel of all, a leftover replica that stopped a restored group, a first batch that timed out, and a wrong report.
The first three came from that day's own fixes. All four have a fix. Those fixes had no second tester, and nor had the three changes after them: the look-up of one action, the room for a snapshot and the archive's move. Another model read most of them, and found two lesser faults, which are in the known issues.
A fourth model recovered a lost majority and restored a backup from the manual alone, on a small chain.
