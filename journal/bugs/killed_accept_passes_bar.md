# A refused `pay` or `accept` settles, as it was on its way

A model suspected it by reading, and two models then showed it on real processes. It needs only an interrupted command.

**How it showed.** One folder's `accept` was on its way. A second repeated the request id, and was refused because its own offer or order held the funds. The swap then settled.
A third folder also said `refused` on finding a bar whose maker had been killed, and the payment settled in the same way.

**Cause.** A bar binds only once each older note that could pay is spent. The wallet spent only the free ones, and none if the bar was another folder's.

**Fix.** Any folder tells the older notes by their positions, and spends them. If an offer, an order or an exit has one, it makes no bar and says `failed`, or `unknown` if a bar exists.

**Cost.** A `pay` or `accept` with a request id whose funds are set aside is `failed`, and keeps its id. Spending those notes would end an offer or order unasked.
An earmark for each payment would avoid that, but costs every such payment a move.

**Tests.** `tests/repro/killed_accept_passes_bar.py` and `late_pay_outlives_bar.py`.
