# `exit` withdrew from a note that an exchange had seen

A model that did not write the code found it.

**How it showed.** A bot traded while `exit` waited for a later batch. The fill's note was then withdrawn as it was, which shows the exchange the payee.

**Cause.** `exit` hid shown notes once, before the wait.

**Fix.** It hides and waits until a catch-up finds nothing shown. From the second wait on it keeps the notes from the folder's other commands.

**Tests.** `tests/repro/exit_pays_from_shown_note.py`.

**Cost.** Another wait of up to 24 seconds. If another device trades on for a minute, `exit` demands the notes in public.
