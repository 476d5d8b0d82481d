# A deposit was shown as available before an order could use it

The trading page's test found it. It bought as soon as `/balance` had the deposit under `available`, and the order was refused for lack of funds.

**Cause.** A balance counts a deposit once its block is final. The desk gets the note only once the operator has taken it in, which is a moment later.

**Fix.** The wallet already asks the operator which waiting deposits are live. It now keeps the others out of `available`. They stay in `balances`, as they are the owner's whatever the operator does.

**Weighed.** The daemon could make an order wait for the deposit, as the command line does. But an order's call has a deadline of seconds, and waits for no other call.

The first fix took off every deposit that was not live, and so also one that had just been spent. The Python client's test of balances caught that.

**Test.** `web/tests/trading.test.js` still trades the moment that the funds show as available.
