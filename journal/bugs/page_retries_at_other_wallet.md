# The page sent a retry to another wallet, and could not use a base64 token

A model found the first by reading, and the others in Chromium, in 0.5.0.

| How it showed | Cause | Fix |
|---|---|---|
| Another wallet was served with the same port and token, and got the page's retry of an order | The page compared accounts only when it next read the balance | Each call names its wallet in `Veil-Account`, and any other answers 421 |
| With `=` or `/` in `VEIL_TOKEN`, the page stayed Stale | A WebSocket's subprotocol cannot have those characters | The page sends the token in hexadecimal, after `bearer-hex` |
| With `--trade-only`, the page offered buttons that were then refused | It did not know what its token may do | `GET /wallet` says so, and the page hides the others |

**Test.** `tests/repro/page_retries_at_other_wallet.py`.
