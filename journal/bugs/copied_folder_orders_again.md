# A copied folder places an order again under a used request id

It is what remains of [a bug](known-8-copied-folder.md) that a model found by reading. Offers and replacements have it too.

**Cause.** An order's id is random, and nothing else ties it to its request id.

**Open.** No fix was built. An order id that followed from the request id would find an order for as long as its exchange remembers it, which at peak is 100 s after it ends.
Beyond that the first link's salt would have to carry the request id, and it has no bytes to spare: two orders on one note must not share a salt.

**Test.** `tests/repro/copied_folder_orders_again.py` is expected to fail.
