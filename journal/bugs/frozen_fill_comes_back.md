# After a freeze, a daemon announces each broken fill again and again

A model found it on real processes, in 0.6.0-dev. It breaks A7, A20, E7, W13 and W16.

**How it showed.** A freeze broke one fill of 7 ETH, while the sequencer and gateway ran on. The daemon voided it and announced it anew every second or two. `/fills` added up to 7 ETH with `up_to_date` true, and every other `/balance` showed the 7 ETH. `history` had 15 `broken` rows for it after 20 s. In a load run, all 12 daemons had wrong fills. Exits still paid correctly.

**Cause, inferred by reading.** `break_receipts` in `crates/wallet/src/wallet/receipts.rs` breaks every receipt after a freeze, and the desk takes the fill back. The sequencers still have it, so the desk's next look-up follows it again: `take_spends` in `crates/desk/src/desk/searching.rs` ignores `has_everything`. `record_new` accepts it too, as its batch is not due, and `note_broken` then adds another row and grievance.

**Fix.** Once the freeze is final, the desk's look-ups leave out each action that had not settled. That goes by the ledger's status, so it also holds from the start of a new daemon, as a flag in the desk would not.

**Test.** `tests/repro/frozen_fill_comes_back.py`.
