# Sequencers that knew they were behind gave false answers

Found by a model, testing the released code on real processes.

**How it showed.** On an old backup they refused the resend of a final action and called its note unspent. A wallet showed a stale balance as current, and the exchange ended every order on a later note.

**Cause.** Only admission asked whether the log agreed with the ledger.

**Fix.** One function, `Agreement::doubt`, now stands before admission, triage and both look-ups. While it has a cause, a first copy is turned away, a resend is unknown, and a look-up is
unavailable. It also has one from a start until the ledger and a builder have been heard. After a start or a rebuild, no note is called not live until the deposits
that were final by then have been taken in.

**Tests.** `nothing_is_decided_until_the_ledger_and_a_builder_have_been_heard`, `tests/repro/behind_sequencers_answer.py` and `tests/repro/behind_sequencers_end_orders.py`.

**Cost.** A sequencer that starts while the ledger or every builder is down answers no resend or look-up until they are back.

**Since the order table.** A break of the sequencers suspends orders. `tests/repro/behind_sequencers_end_orders.py` resumes them.
