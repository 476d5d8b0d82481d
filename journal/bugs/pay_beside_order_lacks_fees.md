# `pay` is refused as locked although its funds are available

A model saw a needless `funds_locked` once, while another device placed its first orders. Reading the code gave two causes.

**Causes.** The wallet asked the desk for a note with two fees, and a payment takes five. It also asked only once, although another device knows of no loan and can put an order on that note.

**Fix.** The request includes the payee's allowance. The wallet asks again if the note that it was lent has been taken, and only then, so that it pays for no move in vain.

**Test.** `tests/repro/pay_beside_order_lacks_fees.py` shows the first cause. The second has no test, as we found no way to force that race.
