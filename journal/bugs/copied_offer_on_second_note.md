# An offer under one request id was taken twice, from a folder and its copy

A model found it on real processes.

**How it showed.** An `offer` died after its move, and the folder was copied. The move's note was spent, and both folders ran the request again. Both files were taken.

**Cause.** A rerun whose own note was gone made another, with random keys that no other folder could find.

**Fix.** A request id has only one note. If that is spent before the folder has signed, the request is refused.

**Test.** `tests/repro/copied_offer_on_second_note.py`.

**Cost.** Such a request needs a new id.

**Left.** If an order has taken that note meanwhile, the rerun still signs on it, and the order ends when the offer is taken.
