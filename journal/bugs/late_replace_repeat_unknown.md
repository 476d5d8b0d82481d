# Another folder's late repeat of a `replace` stays unknown

A model found it on real processes, in 0.6.0-dev, and seed 9101 of the load met it too. It takes plain use on two devices, and breaks W4, W21 and A3. `docs/spec/catching-up.md` says that a replacement can be found for ever once it has traded.

**How it showed.** A laptop replaced an order, and the new one filled. The phone, which had seen neither, repeated that request id 70 s later. It was `unknown` every time, and was told to run it again. A daemon's caller is told to repeat such a call, so a standby bot would never stop.

**Cause, traced by reading.** The log confirms the request by its tag, but has dropped both rows. `replacement_of_ended` in `crates/desk/src/desk/placing.rs` needs the old order in this folder's history, so the order has no terms. `Trader::placed` in `crates/wallet/src/trader/ordering.rs` then turns `done` into an error, which `outcome` calls `unknown`. The fix for `killed_replace_stays_unknown.md` covers only a folder that knew the old order.

**A possible fix.** Answer `done` with the order's id, status and fills.

**Test.** `late_replace_repeat_unknown.py`.
