# A hard cancel left its orders on the book while the ledger was silent

A model found it by reading, after it had moved the commands to the desk. No release had it. `tests/repro/hard_cancel_waits_for_ledger.py` covers it.

**Cause.** A hard cancel has to know every note, so it caught up with the ledger and waited for the folder before it sent anything.

**Fix.** If catching up takes over a second or fails, the command first sends a plain cancel, and reports those orders with its outcome. A cancel of all that has a
request id does not, as it may be a rerun, and a second sweep would end orders that came after the first.

**Weighed and dropped.** Never catching up would call a cancel of all `done` while another device's notes were unspent. Always sending the plain cancel first would
free each note for other orders before it is spent, in the usual case too.
