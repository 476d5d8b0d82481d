# A payment that another folder made anew is called refused

A model found it on real processes, in 0.6.0-dev. It breaks W3 and Y3.

**How it showed.** A rebuild gave up a laptop's `pay` and `accept`. The phone repeated both request ids, and both settled. The laptop's reruns were then `refused` as `operator_dishonest`, which tells their owner to pay in another way. A withdrawal in the same place is `done`.

**Cause, traced by reading.** `carry_out` in `crates/wallet/src/wallet/intent/run.rs` finds the saved effect, and `check_standing` fails with `BrokenReceipt`. `bar_request` in `intent/binding.rs` takes that as final for `Accept` and `Pay`, so `taken_before` in `taking.rs` never looks for the phrase's later payment.

**Fix.** It is part of [the bar of a payment](refused_pay_paid_by_standby.md), which first looks whether the phrase has taken the invoice or offer since.

**Test.** `tests/repro/paid_anew_called_refused.py`.
