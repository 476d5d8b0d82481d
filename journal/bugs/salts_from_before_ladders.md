# An upgrade would have hidden one note in 16 million

**Found by.** A model that read the changes since beddc04.

**How it showed.** It was reasoned, and then shown in a test. No release had it.

**Cause.** A salt whose last three bytes match a keyed hash is on a *ladder*, and gives its successor other keys. One in 2^24 of beddc04's salts matches by chance, so a wallet would have derived the wrong keys for that note, and called it foreign.

**Fix.** For such a salt, the scanner and the guided search also try the keys that beddc04 derived.

**Tests.** `a_note_from_before_ladders_is_found_though_its_salt_is_on_one`.

**Cost.** A guided search asks about one more note for each fill of a quote.
