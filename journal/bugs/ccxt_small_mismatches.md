# The Python clients differed from what CCXT bots expect

A model found these by reading the client against CCXT, in 0.5.0. The tests are in `clients/python/tests`.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A bot that rounds by `precision["price"]` bid 0.04 for 0.0356 | The field was 0.01 in every market with no set tick | It is the tick at the best price, or a very fine one if there is no price | `test_a_markets_tick_fits_its_price` |
| A repeat that could not connect said that the call had not taken effect | Each call was judged alone | The client remembers the last 10,000 request ids whose outcome was unknown | `test_a_repeat_that_cannot_connect_leaves_the_outcome_unknown` |
| A refusal that would pass was `InvalidOrder` | `retry_after_ms` was ignored | It is `OperationFailed`. `ExchangeNotAvailable` would invite a repeat under the same id, which stays refused | `test_only_a_refusal_that_passes_is_worth_another_try` |
| A cancel by `clientOrderId` ignored its symbol | Only a cancel by id looked the order up | Both do | `test_a_cancel_leaves_an_order_of_another_market` |
| A reload dropped the markets that calls had added | They were not listed again | They are | `test_any_two_tokens_make_a_market` |
| `fetch_l2_order_book` raised `TypeError` | CCXT adds up the amounts, which are private | It is `fetch_order_book` | `test_a_trade_shows_in_orders_trades_and_the_balance` |
| `fetch_orders` listed quotes | The daemon's list of all orders has them | The client asks with `quotes=false` | `test_a_bots_orders_leave_out_quotes` |
| `exchange.orders`, `myTrades`, `tickers`, `orderbooks` and `balance` stayed empty | The streams did not fill them | They do | `test_streams_miss_nothing_while_the_bot_is_busy_or_the_wallet_is_down` |
| `watch_orders` told of an order that never opened only when it reconnected | The feed says nothing of such an order | The stream asks each second about an order that it has listed as `unknown` | `test_an_order_that_never_opens_is_rejected_while_the_feed_stays_open` |

**Cost.** A cancel by `clientOrderId` with a symbol makes one more call.

**What remains.** A program that restarts forgets its unknown outcomes. The client stores nothing, so a repeat that cannot connect looks just like a first call, which has certainly not taken effect. Calling both unknown would leave every bot in doubt whenever its daemon is down. The error keeps its class, and now says that an earlier call under that id may have taken effect.

**Since 0.6.0.** A call with the caller's own id that cannot connect raises `OutcomeUnknown`. Only one whose id the library made is `Unavailable`.
