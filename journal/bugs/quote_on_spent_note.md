# A quote was done on a note that the daemon had spent

Found by a model, testing the released code on real processes.

**How it showed.** An idle name's note went into an order. The name's next quote was done, and ended as `note_spent` within 3 s.

**Cause.** The daemon counted on the exchange to reject a spent note, and a busy stream is spared that check.

**Fix.** After each command and each look, idle names lose the notes that the wallet has spent or signed for.

**Tests.** `tests/repro/quote_on_spent_note.py`.

**Cost.** None.

[A later fix](quote_on_note_spent_by_command.md) has the exchange check every note.
