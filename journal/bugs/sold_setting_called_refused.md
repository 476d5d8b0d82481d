# A setting that sold out was refused

A model found it on real processes, in 0.5.0.

**How it showed.** A bid traded its whole amount while it waited for a new signature, and was refused for having no value.

**Cause.** The desk drafted a row of size 0, and reported that failure as the setting's.

**Fix.** [A setting that has traded is done](refused_quote_trades.md), whatever fails afterwards.

**Test.** `tests/repro/sold_setting_called_refused.py`.

**Cost.** The sold-out row ends, so the next setting gets a new id.
