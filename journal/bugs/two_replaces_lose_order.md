# Two devices replaced one order, and neither order was left

A model found it by reading. A script showed it.

**How it showed.** One `replace` had paused the order and merged its note. Another device's was refused, and then so was the first.

**Cause.** The second took the spent note for a fill, gave up and resumed the order. On a spent note that ended it, and the exchange takes a late replacement only after a pause that has run out.

**Fix.** If the operator says that the order's note is spent, and the exchange still names that note, `replace` leaves the order alone. It fails, or is `unknown` under a request id, which may be the other device's too. Nor does it resume an order on such a note.

**Test.** `tests/repro/two_replaces_lose_order.py`.

**Cost.** Two more round trips before a resume, and when the order's note is not in view.

**Left.** A pause has no owner. So a device that resumes the order just before the other's move lands still ends it.

**Since the order table.** A replacement and its move are one command of the log, which takes both or neither. `tests/repro/two_replaces_lose_order.py` holds that command on its way.
