# A pasted view key leaks to the shell

A model found it on real processes, in 0.5.0.

**How it showed.** A key that a mail had wrapped was pasted at the prompt of `watch`. It was refused, and 322 of its 394 characters stayed in the terminal's input.

**Cause, traced by reading.** The prompt reads only to the first line break.

**Fix.** `watch` uses the prompt of `restore`, which reads until a paste has ended and discards what is left.

**Test.** `tests/repro/view_key_terminal.py`.
