# A daemon's book lacked a quote that had just been confirmed

**How it showed.** `shown_price.py` failed once in CI. One daemon had set a market's first quotes, and another's `/book` then had no ask.

**Cause.** A daemon answered from the prices that the exchange had pushed, unless the exchange was crowded. Nothing made that push arrive before the maker's answer. A model inferred this from the code, and did not reproduce it.

**Fix.** A daemon now asks the exchange for each `/book`, as it already did with a crowded one. That costs a round trip. If an exchange that is not crowded has not answered in half a second, the daemon goes by its pushes. The script is unchanged.
