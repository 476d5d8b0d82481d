# Losing every builder's disk on a long chain can make receipts late

**Found by.** A model. One wiped builder took 259 to 270 s to start, and the lateness was reasoned.

**Cause.** A builder with no trees reads the whole chain, at about 200 s for each 100 million trades. The deadline's slack is three minutes.

**Open.** Trades are refused meanwhile, so only receipts that were already given are late, and none is lost. One builder that keeps its disk avoids it. There is no test, as it needs a chain of that size.
