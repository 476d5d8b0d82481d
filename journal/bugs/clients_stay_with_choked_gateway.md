# Clients stay with a gateway that can get no parcel through, and are told of an overload

A language model found this. Script: `clients_stay_with_choked_gateway.py` (root and `nft`). No change of leader would help, and the cure is in the gateway.

**It takes** one ordinary fault: one gateway's path to the sequencers drops large packets, and another gateway is sound.

```
FAIL: 702 of 917 trades were refused over 17 s after the fault: {'too many actions are waiting': 702}
```

**Cause (by reading).** A gateway sends its clients on only if it has *no* link for 2 s (`lacks_link`, `crates/gateway/src/forwarder.rs:246`). Here small packets pass, so it keeps or renews a link that answers no parcel.
Its line is then refused as `Overloaded`, and a client leaves only a silent gateway (`Task::sweep`, `crates/api/src/relay.rs`).

**Fix worth trying.** Declare an outage when the gateway's oldest parcel has had no answer for several seconds, counted across links.

**Open.** No fix has been tried.

**Test.** `clients_stay_with_choked_gateway.py`.
