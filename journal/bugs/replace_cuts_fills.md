# `replace` cut `--fills 1000` to 256

Found by a model that tried to break other fixes on real processes.

**How it showed.** A replacement on a new note had the fees of 256 links.

**Cause.** Any count above a few was taken for the default.

**Fix.** A count above the default is asked for in full.

**Tests.** `tests/repro/replace_cuts_fills.py`.

**Cost.** None.

**Left.** A wallet that is short of fee tokens may still sign fewer links than the old order had left.

**Since the order table.** A resting order sets no fees aside. `tests/repro/replace_cuts_fills.py` counts the replacement's real fills.
