# What was checked for release 0.6.0

`.ci/long` has not run as a whole on one commit. Models ran its parts on different builds, and on shared cores unless the table says otherwise.
The last few fixes, to the wallet's records of refusals, the desk's search for fills and the wait of stops, came after all of these runs. `.ci/run` covers them.

## The parts of `.ci/long`

| Part | Build | Result |
|---|---|---|
| `upgrades` | cc53e43c | All 35 cases passed |
| `ignored` | cc53e43c | All 90 passed, of which the open bugs failed as expected |
| `controls` | 895cccef | Of 494, two failed. Both controls were outdated, and pass now that they are mended |
| `sweeps` | 895cccef | Both failed after 43 and 44 cases, which found [a bug](bugs/leader_cut_from_exchanges.md). With its fix, that case and its mirror passed. The cases after them did not run |
| `seeds` | 895cccef | Of 1,000, [three failed](bugs/resize_seeds_fail.md). Two had a wrong check, and one shows an open bug |
| `traffic` | 895cccef | One check broke, through [a bug](bugs/late_replace_repeat_unknown.md) that is now fixed |
| `rolling`, `tight` | 895cccef | Passed |
| `demo`, `disk` | | Not run. `.ci/run` includes the README's demo |

## Upgrading and installing

`rolling_upgrade_trades.py` takes fifteen nodes of 0.5.0 to this release, back, forward again and through the changelog's steps, while they trade.
With orderly stops on 895cccef, it made 2,306 calls and 2,176 swaps. With kills it made 2,308 and 2,176. None was refused, unknown or late, and the wallets and both backups opened whole.
A first run on overloaded cores had failed, with one call refused for want of a quorum. The script passed again among the `upgrades`.

From a fresh clone of 1168bc93, `cargo install --git` and `scripts/release` worked. The fixtures were written by 2b6081b8.

## What the last testers found

Three models tested 895cccef on real processes, and found eleven bugs. Most came from this release's own fixes, and all eleven now have a fix and a script.
A fourth read some of those fixes, and found one more in them, which is fixed too. So new bugs were still being found at the release, and the last fixes have had little independent testing.
The last changes to replication, the sequencers and backups have had no tester's report.

## Leads that nobody had tried

- After a rebuild, a folder that never saw a fill that was taken back may wait for it for ever, if it is shown that order within a minute of its end.
- A withdrawal in doubt stays `unknown` until it expires, if another folder made its earmark and a rebuild gave that up.
- After a rebuild, `invoice` may revoke another folder's open invoice. One that is killed between its claim and its save may lose that key for eight days.
- A `replace` that is turned away for an absent price is signed with fees although it only rests, so a wallet with no FEE is refused.
- A mandate's summary that 0.5.0 stored may pass for a named quote.
- An export that adds no final block may lose its refusals.
- A signed block may prove nothing after a rollback past a replacement of the receipt key.

Some of these were taken up after the release.

| Lead | What became of it |
|---|---|
| `invoice` revokes another folder's invoice | It was real, and is fixed: `invoice_revokes_after_rebuild.py` |
| A killed `invoice` loses its key | It is true by reading, and is a known issue |
| A mandate's summary passes for a named quote | It was real by reading. The fix has no test |
| An export loses its refusals | [A floor under nonces](nonce-floor.md) replaces them |
| A signed block proves nothing | It was real, and is fixed: `new_key_hides_lost_blocks.py` |
