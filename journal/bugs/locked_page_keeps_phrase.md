# A locked page kept the phrase

A model found this in 0.7.0. After a restore that failed late, "Forgot it?" showed the phrase and the passphrase.

**Cause.** The forms were emptied only after a success.

**Fix.** Every turn to another step empties all forms, and so does the start of an opening. The cost is that a mistyped phrase must be entered again.

**Test.** `tests/repro/locked_page_keeps_phrase.py`.
