# The page read "2.500" as 2.5

A model found this in 0.7.0. In a German browser, a sale with a limit of "2.500" sold at once at the bid.

**Cause.** The page took a comma before three digits for unclear, but not a point.

**Fix.** Both are refused, with the two ways to write what was meant. A browser's locale does not say how its user writes numbers, so the rule is the same in all. The cost is that 1.234 must be typed as 1.2340.

**Test.** `web/tests/trading.test.js`, in two locales.
