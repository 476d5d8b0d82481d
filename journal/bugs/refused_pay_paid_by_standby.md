# A refused `pay` or `accept` is paid by another folder

A model saw it once under load, after a rebuild. It needs no fault: a refusal for too few funds is enough.

**How it showed.** One folder said `refused`, and another then paid the invoice under the same request id. An owner who had settled the bill in another way meanwhile had paid twice.
With a broken receipt, the first folder also said `refused` after the other had paid.

**Cause, by reading.** These two commands made no bar, on the grounds that an invoice or offer can be taken only once.

**Fix.** They bar their id as a withdrawal does, and look for a bar just before they send. A payment that looked earlier is on a note that is older than the bar, so the barring folder then spends each free one that could pay.
That needs no earmark, so a payment that succeeds costs no more than before.

**Cost.** A payment with a request id takes two more look-ups. Its refusal costs a move, and is `failed` if the wallet has no FEE or the cause passes.

**Fixed since.** A refusal because the invoice or offer is gone [had no bar](rebuild_frees_refused_ids.md), and [some older notes were not spent](killed_accept_passes_bar.md).

**Tests.** `tests/repro/refused_pay_paid_by_standby.py` and `broken_pay_paid_by_standby.py`.
