# A quote that had moved was put back at its old price, or its old limit

A model found both on real processes at 4594b78. An ask's move from 2000 to 2050 was `done`. It had its four fills before the daemon took in the answer, and the rest went back on the book at 2000, where it sold.
A refill was also signed at the limit of the first setting, though a later one had tightened that.

**Cause.** A refill copied the terms that the daemon had for the order when its end was heard of. The end can overtake the answer to a move, and a move never changed the limit.

**Fix.** A refill takes its terms from the name's last setting, and waits for that call's turn as before. The event of a quote's end has the price at which it last stood.

**Tests.** `tests/repro/refill_at_old_price.py` and `refill_signs_old_limit.py`.

**Cost.** None.

**Since the order table.** A quote fills many times on one signature, and nothing is put back. `tests/repro/refill_signs_old_limit.py` spends the quote's proceeds to have it signed anew, and reads the limit on the wire.
