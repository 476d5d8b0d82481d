# A refused `accept` settles when another folder runs `balance`

A model found it on real processes, in the candidate for 0.6.0. It breaks W3 (exit status 1 means that it never will take effect), and the bars of `docs/outcomes.md`.

**How it showed.** A laptop's `accept --request-id deal-7` was killed after it had saved its swap. A phone repeated the id, and was `refused` as `funds_locked`, since its own offer or order held those funds. It made its bar.
The laptop then ran `balance`, and the maker got 80 USDC. Reruns say `refused` on the phone and `done` on the laptop. With an order, that had been cancelled in between. By reading, `pay` has the same gap if it needs no move.

**Cause.** `could_pay_before_bar` in `crates/wallet/src/wallet/taking_bars.rs` lists only `sort(view).free`. The note that could pay is in `set_aside`, which is the very cause of the refusal, so nothing spends it.
`resume_flight` in `flight.rs` then sends the saved swap from any command, and looks for no bar. A copy that is only held up on a link would land too.

**A possible fix.** Report `failed` or `unknown`, and keep the id, while an older note that could pay is not free (`set_aside`, `last_resort`, `maybe_ordered`, `withdrawing`, `exiting`).

**Test.** `tests/repro/killed_accept_passes_bar.py`.
