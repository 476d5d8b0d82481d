# A rolled-back exchange revives cancelled orders if it cannot read the gateways' mark

A model found two ways round [the gateways' mark](rolled_back_exchange_revives_order.md), on real processes. Both are open, and no fix has been tried.

| How it showed | Cause | Next step |
|---|---|---|
| The exchange went back to a snapshot, and reached its gateway a few seconds late. A cancelled order sold | It asks once, takes silence for no mark, and then overwrites the mark | Nothing fills without a gateway. So ask each before the first mark and the first match that it gets |
| The snapshot, with its keys, was from before `rotate-key data`. A cancelled order sold | A mark under an unknown key counts as none | Seal marks with the oldest key, from which the exchange's id comes |

**Tests.** `rollback_with_gateway_away.py` and `rollback_past_data_key.py` are expected to fail.
