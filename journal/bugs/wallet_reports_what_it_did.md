# Four small wrong answers of wallet commands

A model that tested the release found each.

| How it showed | Cause | Fix |
|---|---|---|
| Two devices that left together each reported all the funds as `demanded` | An exit that another had overtaken still counted for its command | It counts as nothing |
| `wallet challenge RECEIPT` exited 0 for a kept receipt | It only printed the ledger's refusal | It fails, unless the bond has paid for that receipt |
| A withdrawal that 0.3.0 had not begun failed with "other terms" | Its default payee had changed, and nothing new may be done under an old default | A request that has done nothing takes today's default |
| An offer file with `> ` before its lines was not read | The marks were taken for part of the text | They are dropped |

**Tests.** `tests/repro/wallet_reports_what_it_did.py`, and for the last `an_offer_survives_its_file_and_tampering_is_named`.

**Cost.** Nothing measurable.
