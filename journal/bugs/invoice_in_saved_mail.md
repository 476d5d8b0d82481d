# `pay` refuses a whole invoice in an ordinary mail

A model found it on real processes, in 0.5.0.

**How it showed.** It refused a saved mail, a reply that quoted with bars, and a reminder with two copies. Nothing was paid.

**Cause, traced by reading.** The reader knows neither soft line breaks nor any margin but `>`, and refuses a second document even if it is equal.

**Fix.** A saved mail is decoded by the `mail-parser` library, with its attachments. A bar counts as a margin, and further copies are allowed if they are equal. Offers and mandates share the reader.

**Test.** `tests/repro/invoice_in_saved_mail.py`.
