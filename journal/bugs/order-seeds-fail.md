# Seeds of the order path's simulation that fail

**This is open.** Seeds 0 to 10,023 were played at commit acb50243, with `cargo run --release -p veil-order-sim --example seeds FIRST COUNT`, and 32 failed.

| Seeds | Failure | State |
|---|---|---|
| 19 | Invariant 4: a swept ticket opened | Not traced |
| 9 | The desk panicked in a sweep that listed an order which had ended | Fixed: the sweep passes over such an order |
| 2 | An order that fits failed at its deadline | Not traced |
| 1 | An order traded after its cancel was done | Not traced |
| 1 | Invariant 3: a second order has one id | Not traced |

They are 443, 806, 1191, 1407, 1863, 1987, 2270, 2295, 2835, 2918, 3026, 3055, 3123, 3587, 3687, 3731, 4259, 4467, 4807, 5234, 5983, 7003, 7435, 8038, 8051, 8218, 8247, 8286, 8398, 9139, 9162 and 9515.

It is not known whether the product or the check is wrong. One guess for the 19 is that a ticket is now as of its call's arrival but has the era of its signing, so it could outlive a sweep that a restore lost.
