# `replace` dropped an order's `--fills`

Found by a model, testing the released code on real processes.

**How it showed.** An order for one fill was replaced, and filled five times.

**Cause.** A replacement was signed for the usual number of links, and renewed.

**Fix.** It is signed for no more links than the old order had left, and is not renewed. For another device's order the exchange gives that number.

**Tests.** `tests/repro/replace_exceeds_fills.py`.

**Cost.** One more request, `LinksLeft`. A replacement of an order without `--fills` also ends once those links are used.
