# An order traded after its exchange's gateway had called the match spent, invalid or expired

Found by a model that got round [an earlier fix](order_refused_by_lying_gateway.md).

**How it showed.** `buy --ioc` was `refused`, or `done` with nothing filled, and the gateway then passed the match on. By reading, one false height also ended every order, and every later one, for good.

**Cause.** Refusals are unsigned, and both the exchange and the wallet took them for final.

**Fix.** The exchange remembers that a taker has had a match refused since its last fill. If it then ends, its ending says so. The wallet spends such an order's note before it reports the outcome, as it does
for a payment, and is `unknown` if it cannot. Only a first refusal for the time being is left `unknown` at once, since a rerun can try the same note for no fee. No attempt is signed on another note
while an earlier one can fill. The exchange believes no height that the ledger cannot have reached.

**Tests.** `order_ended_by_lying_gateway.py` and `an_immediate_order_says_so_if_a_refused_match_could_still_spend_its_note`.

**Cost.** One move, also after an honest refusal, such as of a maker whose note has just been spent. There is a new ending.

**Not taken.** The exchange could ask for a receipt that proves each `Spent`. An exit or a missing note has none, and a refusal that it did not believe would be tried for ever.

**Left.** A gateway can end a resting order, as it can drop its matches. A fill after that is within what an exchange is trusted with, and the wallet shows it.
While the operator takes no action at all, an immediate order stays `unknown` until it expires. That is two minutes, or ten blocks by default. It was the likely cause of a 504 that lasted over 60 blocks of one second.

**Since the order table.** Only the log's signed answers decide an order. So `order_ended_by_lying_gateway.py` lost its trigger and was deleted. `tests/repro/order_refused_by_lying_gateway.py` checks the promise.
