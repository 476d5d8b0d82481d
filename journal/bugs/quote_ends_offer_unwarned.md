# A quote on a second device ends the first one's offer with no warning

A language model found this. It takes plain use of two devices.

- **How it showed.** Device 1 offers 90 of its 100 ETH. Device 2 quotes 20 ETH. The quote is `done`, and the offer's taker gets `already_taken`. The answer, the feed and the daemon's log
  say nothing. An order with the same terms warns.
- **Cause.** The desk sets `took_offered_note` (`crates/desk/src/desk/waiting.rs:203`), but only `Trader::outcome` turns that into a warning. `Trader::requote` (`crates/wallet/src/trader/quoting.rs`)
  drops it, with `unsaved` and `may_lack_moves`, and `QuotesDone` has no `warnings`. By reading, a refill that serves no call also takes such a note with no trace.
- **FAIL line.** `FAIL: the quote ended the other device's offer (the offer was taken by someone else, or revoked; ask the maker for a new one), and its answer, the feed and the daemon's log have no warning: []`
- **Fix to try (untested).** Have the desk report the taking of an offered note as news, so that the feed gets a notice whoever took it, and give `QuotesDone` its `warnings`.

**Open.** No fix has been tried.

**Test.** `quote_ends_offer_unwarned.py`.
