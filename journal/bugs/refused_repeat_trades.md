# A repeat is refused, and the order then trades

A model found it on real processes, in 0.7.0.

**How it showed.** A bid needed a second row, and its daemon paused for a second. A repeat on another device was `refused`, and the first daemon then bought. In the same way, a folder called an order open after 1 s or 5 s of silence, and another called it refused once the exchange had matched it.

**Cause.** The desk took a row that was absent now for one that would never open, and silence for a rest.

**Fix.** The row that has ended fixes the last time at which the next can open. Until then the order is `unknown`, unless the log has barred the next id, which a repeat asks for. A row rests only by its exchange's word, or once the log shows it open after its `open_by`. An exchange repeats that word when it is asked with `Look`. This removed two timers, and the cancel's own way to bar a next row.

**Cost.** If the placing daemon has died between two rows, other devices show `unknown` for up to 7.5 s. An order whose exchange is silent is answered after 7.5 s, and not after 5 s.

**Not done.** The wallet still words the refusal from the desk's summary. The simulator checks that summary's end, which the refusal rests on.

**Test.** `tests/repro/refused_repeat_trades.py`. The simulator has the tests in `between_rows.rs`, and every seed fails if an order trades after any device has shown it as ended. [Quotes are left out](ended_quote_goes_on.md).
