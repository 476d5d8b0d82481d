# What was checked for release 0.5.0

`.ci/long` takes over an hour, and has never run as a whole. A model played two of its parts by hand, with a build from before the last day's changes. It ran six scripts at a time on four cores of a busy machine.

**Upgrades.** Eleven of the twelve cases passed, among them all three from 0.4.0. `upgrade_by_the_changelog` fails from 0.3.0, because `/fills` lacks a quote's fill from before the upgrade.
Release 0.3.0 numbered no fills and did not mark the legs of quotes. An upgrade to 0.4.0 does number that fill, probably from the exchange's data, which is no longer read.

**Controls.** Of the 239, 222 were played, and nine failed. None of these has been played again.

| Control | How it failed |
|---|---|
| `slow_link_to_ledger` | The script is wrong, as it demands a refusal without slowing the link |
| `forgotten_fill_misdated` | The fill was dated early. The control relies on an exchange that remembers fills, which none does now |
| `leader_port_closed`, `refused_replace`, `repeat_asks_other_exchange`, `replace_with_move`, `replace_leaves_both` | Their setup failed, probably because the provers lacked CPU |
| `small_blocks` | All 1,463 receipts settled late. The cause may be the same |
| `shut_after_prover_hang` | Trades were refused for 91 s with nothing left to prove. The cause may be the same |

**Fixtures.** There are none for 0.5.0. The attempt to make them found that a starting daemon refuses quotes: it opens its port before it cancels old quotes, and that cancel stops the calls that are waiting.

**Not checked.** The other parts of `.ci/long`, `cargo install` and the release archive were not run.
