# A folder that saw a broken withdrawal cannot resolve its request id

A model found it on real processes, in 0.6.0-dev. It breaks W4, W21 and W29.

**How it showed.** A phone ran `balance` after the laptop's withdrawal, which a rebuild then gave up with its earmark. The phone's repeats of that id stayed `unknown`, with "the operator has not answered", on a healthy cluster. That went on after the laptop had barred the id, when a newly restored folder said `refused`. It was watched for 30 s.

**Cause, traced by reading.** Nothing takes a broken withdrawal out of `state.elsewhere.withdrawals`. `adopt_withdrawals` in `crates/wallet/src/wallet/elsewhere.rs` makes a doubt of it, and `end_doubts` in `doubts.rs` cannot void that, as the earmark was never made. By reading, it lasts until the action's expiry has passed, which takes 10 to 20 minutes.

**Fix.** A folder does not adopt a withdrawal that the operator has given up together with its note. That can settle only after the move into the id's blank, so the blank decides.

**Test.** `tests/repro/seen_broken_withdrawal_unknown.py`.
