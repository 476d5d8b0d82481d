# A page that loaded with a full disk hid its open calls

A model found this. The page showed nothing of a saved order, even once there was room, so its owner entered it again and bought twice. Release 0.7.0 hid the call too, but took no second order.

**Cause.** The page took a failed first read of its records for an empty one. It freed its forms, took each awaited call for ended, and saw no reason to read again.

**Fix.** Until a read has succeeded, the page says that it cannot read its saved actions, judges none of them, and sends only cancels. Any failed read is tried again, and so is the adoption of the records of 0.7.0.

**Test.** `tests/repro/full_disk_hides_open_call.py`, and "a page that cannot read its saved calls" in `web/tests/trading.test.js`.
