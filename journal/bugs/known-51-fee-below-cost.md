# The fee does not always cover the cost

**Found by.** A model, by calculation from measured costs.

**Why a quiet chain must lose.** A batch costs 6,000,000 gas however little it holds, and a receipt must settle within 50 blocks. So a lone trade costs 0.6 FEE or more, which is 750 times the default fee.
A fee that covers that overcharges a busy chain as many times. A fee by the batch's size is not known when the order is signed. The governor can set either with `set-fee`.

**Long legs.** Each costs 4,100 gas more than a short one. A surcharge is a change of rule A2, and so of the circuit, and would break orders signed before an upgrade.
Refusing them would strand notes of earlier releases. A sender of long legs costs the operator under 0.001 FEE for each action, and pays about as much itself.

**What holds.** Admission keeps back the funds to post all that has a receipt. When they run short it refuses trades and names the cause, and `veil ledger fund` reopens it. Nothing with a receipt is lost.

**Tests.** `the_fee_of_a_lone_action_pays_for_its_batch` is expected to fail.
