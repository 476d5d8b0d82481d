# A market's new home leaves its stops behind

A model found it on real processes, in release 0.7.0.

**How it showed.** The operator moved a market's home, the maker followed, and the bid fell through a stop. The stop stayed `open` at the old home, and sold nothing.

**Cause.** A stop watches only its own exchange's book.

**Fixed only for CCXT.** With its option `cancelStranded`, which freqtrade's example sets, such a stop is cancelled, and the bot places it again.

**Not fixed for other stops.** A ticket does not say whether its owner chose the exchange, and a book does not know the homes. So neither the table nor the book can tell which stops to end. Only a running daemon could place its own again.

**Tests.** `new_home_strands_stop.py` passes, and `new_home_strands_wallets_stop.py` is expected to fail.
