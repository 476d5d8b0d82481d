# One look at another exchange sends all later orders there, so a stop-loss never fires

A language model found this. It takes plain use, on a cluster with two exchanges that is named by its URLs.

- **How it showed.** `book ETH/USDC --ledger URLS --gateway URLS --exchange exchange-0` writes `exchange = "exchange-0"` into `target.toml`, and says nothing. Each later command that
  names no cluster uses it. A plain `sell --stop` went there, was `open` with no warning, and sold nothing when the home's bid fell through its stop. A plain `book` showed that
  empty book too. By reading, so do `mandate` and `serve`, for every market, and an order's text output does not name its exchange. With `--cluster`, the option is not remembered.
- **Cause.** `remembered::keep` (`crates/cli/src/wallet/remembered.rs`) stores `exchange` with the URLs, and `recall` fills it in. Its own comment says that one call to another node changes nothing.
- **FAIL line.** `FAIL: after one look at exchange-0, a stop that named no exchange went to exchange-0 with the warnings []. It sold nothing in 15 s, while the bid at the home exchange-1 was 1880, below its stop of 1900 and within its limit`

**Fix.** The wallet no longer stores the exchange, and ignores one that an earlier release stored. The script passes.

**Cost.** Whoever relied on that must name the exchange in each command.

**Test.** `look_moves_later_orders.py`.
