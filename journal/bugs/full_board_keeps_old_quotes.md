# At 4,096 quotes, one new name failed the whole call

Found by a model, testing the released code on real processes.

**How it showed.** A call that cancelled one name, moved another and added a third gave 400, and both old quotes stayed.

**Cause.** The limit was checked when the call took its turns.

**Fix.** It is checked for each new quote, after the cancels of its call.

**Tests.** `tests/repro/full_board_keeps_old_quotes.py`.

**Cost.** None.
