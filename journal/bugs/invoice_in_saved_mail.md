# `pay` refuses a whole invoice in an ordinary mail

A model found it on real processes, in 0.5.0. Open, and no fix has been tried.

**How it showed.** It refused a saved mail, a reply that quoted with bars, and a reminder with two copies. Nothing was paid.

**Cause, traced by reading.** The reader knows neither soft line breaks nor any margin but `>`, and refuses a second document even if it is equal.

**Test.** `tests/repro/invoice_in_saved_mail.py`, which is expected to fail.
