# An order that was lost four times trades again from another folder

A model found it on real processes. It is open, and no fix has been tried.

**How it showed.** A link lost an order four times, and the fifth run sold 1 ETH. Two restored folders then ran the same request id, and each sold 1 ETH more.

**Cause.** A request chooses four order ids, and each lost order uses one up. Later attempts take a random id, which no other folder can look for.
Before [barred ids were skipped](barred_id_refuses_standby.md), the first of those folders said `refused` instead, so that fix made this case worse.

**Next step.** Never fall back to a random id. Either derive further ids, and look past each one that is barred, or refuse the request for good once all four are.

**Test.** `fifth_attempt_orders_twice.py` is expected to fail.
