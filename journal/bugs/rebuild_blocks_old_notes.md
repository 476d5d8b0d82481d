# After a rebuild, earlier notes cannot be merged or cancelled with `--hard`

A model found it on real processes, in 0.6.0-dev. It breaks W23, E5 and W4.

**How it showed.** A rebuild gave up nothing. On the healthy cluster, every order that needed several earlier notes merged then failed at its deadline, although the funds were `available`. Every `cancel --hard` on an earlier note stayed `unknown`, also with `--all`. A withdrawal still worked.

**Cause, traced by reading.** `Gateways::submit` in `crates/wallet/src/trader/gateways.rs` sends even the first copy of each of the desk's moves with `resubmit`. Rebuilt sequencers refuse every resend that spends only earlier notes (`may_predate_rebuild`, used in `crates/sequencer/src/core/triage/mod.rs`), with no limit in time. The desk signs again, and marks that copy too. Release 0.5.0 has the same call.

**Fix.** The desk says whether a move is a repeat, and only repeats are marked as such.

**Test.** `tests/repro/rebuild_blocks_old_notes.py`.
