# A payee's allowance does not pay for a trade and a withdrawal through the daemon

A language model found this. It takes plain use. Nothing is lost, but the payee must deposit FEE first.

- **How it showed.** A new payee gets 100 USDC by invoice, buys 0.02 ETH with a limit order that fills at once, and withdraws 0.01 ETH with `POST /withdraw`. That is a 400 `insufficient_fee`,
  with two fees `available`. The same withdrawal as a command with no request id works. So do `ioc`, `fok`, market and resting orders.
- **Cause (by reading, not traced).** The order's split leaves one spare fee beside the ETH and one beside the USDC. The request note's move (`RequestNote::make_note`) needs two in one note,
  and merging them costs a third.
- **FAIL line.** `FAIL: after one trade, with 0.02 ETH, 0.0016 FEE, 60 USDC available, the withdrawal failed: the wallet has too few fee tokens to pay for this`
- **Fix to try (untested).** In a wallet with only a few fees, keep all of them on the order's note. Or raise the allowance to five fees.

**Open.** No fix has been tried.

**Test.** `allowance_short_through_daemon.py`.
