# The feed never told that `replace` ended a quote

A model that tested the release found it. `tests/repro/replaced_quote_not_told.py` shows it.

**How it showed.** The quote left `GET /quotes` with no message, so a bot believed that it stood.

**Cause.** The daemon took every replacement for one of its own, and told only of the new quote.

**Fix.** `replace` now refuses a quote, for [another reason](replace_takes_other_orders_terms.md), and the quote stands. The script checks that.
