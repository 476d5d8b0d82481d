# Leads on the wallet

A model read each lead against the code. Those that were already fixed name their entries.

| Lead | What was done | Result |
|---|---|---|
| The loser of two exits learns of one refusal a block | Read `follow_transactions` | Already fixed: all overtaken exits are given up at once. The loser also reported the funds, which is [fixed](../bugs/wallet_reports_what_it_did.md) |
| `revoke` misses an offer on an unmarked note | Ran both scripts | Fixed, for [no FEE](../bugs/revoke_misses_unmarked_offer.md) and for [all FEE](../bugs/revoke_misses_offer_of_all_fee.md) |
| Another device's `withdraw` could pay from that note | Read `plan_withdrawal` | It can, once the wallet has FEE again. Nothing on the ledger marks the note, and the manual says that such a wallet signs on the note that it has |
| A damaged `target.toml` or a missing `--out` folder ends a rerun with status 1 | Read `Session` and `Offer::run` | [Already fixed](../bugs/rerun_says_failed.md) |
| `deposit --wait` says `usable` with `--ledger` alone | Read `await_usable_deposits` | [Already fixed](../bugs/wallet_says_too_much_or_little.md) |
| `transfer` picks an account with no gas | Read `calls_drawing` | [Already fixed](../bugs/wallet_says_too_much_or_little.md) |
| A revocation of a spent note is listed as a `queued` exit | Read `open_entries` | Already fixed: it leaves out what a receipt has spent |
| The first call for dealings dates a withdrawal | Reproduced it | [Open](../bugs/replica_guesses_withdrawal.md) |
| Not tried: lying gateways, slow links, `--auditor`, `challenge`, `--last` and `--since` across files, and folders of 0.3.0 | A model that tested the release has since tried each but slow links, which `slow_link.rs` covers | Its finds are fixed. The last were [in `challenge` and an old withdrawal](../bugs/wallet_reports_what_it_did.md) |
| A missing `chain-ID` makes the wallet start afresh | Read `load` | [Already fixed](../bugs/state_file_lost.md) |
| `wallet new` stores a phrase that it never shows | Read `keys.rs` | [Already fixed](../bugs/wallet_says_too_much_or_little.md) |
| Other devices call a late row `final` | Read `Entry::judged` | [Already fixed](../bugs/late_after_restore.md) |
| Fills from just before a daemon stopped have no `order` in the history | Made `history` ask the exchanges about any such fill | [Fixed](../bugs/known-12-times-of-rows.md) while the exchange remembers the order. It was not reproduced with a daemon |
| `revoke --all` does not stop a half-done `replace`, and a late replacement leaves the old order `cancelled` | Reproduced both | [Fixed](../bugs/replace_rerun_after_cancel.md) |
| An immediate order stays `unknown` in a wallet with no FEE | Read `void_refused_matches` | That is the true answer. The wallet cannot pay to void a refused match, which can settle until the order expires two minutes later |
| The private search was not tried with deposits from fresh accounts | Read `Scanner::fingerprints` | Not there: a scan of a withdrawal adds its account before the next batch is chosen |
