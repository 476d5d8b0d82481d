# An order that was lost four times traded again from another folder

A model found it on real processes.

**How it showed.** A link lost an order four times, and the fifth run sold 1 ETH. Two restored folders then ran the same request id, and each sold 1 ETH more.

**Cause.** A request chooses four order ids, and each lost order uses one up. Later attempts took a random id, which no other folder could look for.

**Fix.** An order with a request id never has a random id. Once all four are used up, the request is refused, and other folders find the same ids barred.

**Test.** `tests/repro/fifth_attempt_orders_twice.py`.

**Cost.** After four losses or passing refusals, a new try needs a new request id.

**Not taken.** More ids would only move the limit, and make it likelier that a new request is taken for one that has traded.

**Since the order table.** The log decides each id for all exchanges. `tests/repro/fifth_attempt_orders_twice.py` restarts the exchange, which has no data to lose.
