# A setting is done on a row that is about to be replaced

A model found it on real processes, in the candidate for 0.6.0.

**Promise broken.** A14 (a setting's `amount` is what is open from then on), A3 and L9 (a wrong answer).

**How it showed.** A quote of 1 ETH was set to 0.1, and at once back to 1, by two overlapping calls. Both were `done`, and `/quotes` listed it as `open` for 1 ETH
with `up_to_date`. A taker could buy only 0.2, and the quote then ended. If the first call tightens the `limit` and the second sets it back, the second is `done`
but the quote stays `off_book` until it is set again. It needs no fault: with the calls 1 ms apart on a healthy cluster, 5 of 6 tries showed it.
The first form is new, since a smaller amount is now signed anew.

**Cause.** `Desk::state_quote` (`crates/desk/src/desk/stating.rs`) sets `is_settled` once the exchange acknowledges a `Set` that the *open* row allows. It ignores
`work.attempt`, the replacement that was signed for the setting before. When that opens, `Order::has_outgrown_row` (`order/facts.rs`) is false because the quote
is settled, so it is never signed again, and the `Set` is cut to the new row's size or becomes a total of 0. `answer_if_placed` then says `done`.
By reading, the reverse order leaves a looser limit or a larger size signed than the latest setting allows (A15).

**Fix.** A setting does not settle while a signed row is on its way. If that row opens and does not suit the setting, the quote is signed once more.

**Cost.** That is one more round trip to the sequencers, in this case alone.

**Tests.** `setting_overtakes_signing.py` and `a_setting_stands_in_full_though_the_one_before_it_was_being_signed`.
