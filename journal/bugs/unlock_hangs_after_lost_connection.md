# "Unlocking…" stayed for good

A model found this in 0.7.0. The site was out of reach for 3 s during an unlock, and the page showed neither an error nor a button.

**Cause.** The handler of the failure started a worker, whose files could not be fetched either, and threw before it had shown anything.

**Fix.** A worker is dropped when it fails, and the next question starts a new one. A failed look no longer ends the handler.

**Test.** `tests/repro/unlock_hangs_after_lost_connection.py`.
