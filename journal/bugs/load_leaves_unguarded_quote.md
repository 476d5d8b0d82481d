# A load run with many traders never closed

**Fixed.** A model found it with 400,000 traders: every trade was final, and the run sat idle. It was never released.

## Cause

The tool turned cancel on disconnect on once for each market maker, and ended the run by turning it off. A desk with no orders stops after 30 s, and forgets that. A rare maker's later quote was
then never cancelled, and the run waited for it.

## Fix

The tool turns the guard on before each new standing quote. Keeping those desks running was dropped, as each tells its exchanges every second that it is present.

## Tests

No test covers it, as it needs a desk that is idle for 30 s. It showed in two runs of two of `--rate 5000 --traders 400000 --seconds 51`.
