# A command ended another device's offer or order, and did not say so

A model found these by reading. A script showed them.

| How it showed | Cause | Fix |
|---|---|---|
| `sell all` and `cancel ID --hard` ended an open offer | Both free an offer's note before they plan, and only the plan warned | Both warn |
| `cancel ID --hard` ended another order, whose exchange was down | It spared only the notes of orders that it knew to be open | It also spares those that may back an order on a silent exchange, and is refused |

**Test.** `tests/repro/other_devices_note_spent_silently.py`.

**Cost.** More hard cancels of another device's order are refused while an exchange is down.
