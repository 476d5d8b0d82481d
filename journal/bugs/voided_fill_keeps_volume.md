# A voided fill still uses up a token's volume

A model found it on real processes, in 0.6.0-dev. It breaks N7.

**How it showed.** A token bought its whole volume of 5 ETH, and a rebuild gave the fill up. Its only order then showed 0 filled, but `volume_used` stayed 5, and its next order got 403.

**Cause, traced by reading.** `refund` in `crates/desk/src/desk/permitting.rs` runs once, as the order retires, and deletes the charge. Taking a fill back later does not touch the meter.

**Fix.** An ended order keeps the charge for what it has traded, and taking a fill back refunds that part.

**Test.** `tests/repro/voided_fill_keeps_volume.py`.
