"""One gateway's path to the sequencers drops large packets, and the other gateway is sound. Its clients must move on. They stay, and their trades are refused as an overload.

In the control that path drops every packet. Needs root and `nft`.
"""

from collections import Counter

from rig import *

isolate()
FAULT_S, JUDGED_FROM_S = 32, 17


def scenario():
    with rig(disks=False, ledger=1, sequencer=1, prover=1) as c:
        out = c.scratch / "load"
        flags = "--rate", 100, "--traders", 300, "--seconds", FAULT_S + 4
        load = subprocess.Popen(
            [*map(str, (VEIL, "--json", "load", "--cluster", c.dir, "--out", out, *flags))],
            env=ENV,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        c.children.append(load)
        until((out / "started").exists, "first trade", 90)
        time.sleep(2)
        rule = "drop" if CONTROL else "meta length gt 1400 drop"
        fault = c.cut(["gateway-0"], ["sequencer-0"], "out", rule)
        time.sleep(FAULT_S)
        c.heal(fault)
        load.wait(90)
        rows = map(json.loads, (out / "history.jsonl").read_text().splitlines())
        judged = [it for it in rows if JUDGED_FROM_S < it["due_ms"] / 1000 - 2 < FAULT_S - 6]
        refused = Counter(it["reason"] for it in judged if not it["receipt"])
        check(
            refused.total() < len(judged) / 2,
            f"{refused.total()} of {len(judged)} trades were refused over {JUDGED_FROM_S} s after the fault: {dict(refused)}",
        )
        return "the trades went on through the other gateway"


main(scenario)
