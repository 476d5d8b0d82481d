# A halt takes a mandate's price away for good

A model found it on real processes, in release 0.7.0.

**How it showed.** After a halt of two seconds a mandate's bid at 2,000 never returned, and a stop at 1,900 sold at 1,800.

**Cause.** The delegate renews its price each second. The halt refused a renewal, and the delegate took that for a refused setting.

**Fix.** A setting that has stood is renewed through a halt, as a daemon's quote is. One that is first made during the halt stays refused, and its bot is told.

**Test.** `halt_takes_mandates_price.py`.
