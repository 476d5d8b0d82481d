"""A builder whose link to the sequencers carries 0.5 Mbit/s must still get its batches (R15). Needs root, `unshare`, `nft` and `tc`.

The link is shaped by the kernel in a network namespace of the script's own. The control has 1.5 Mbit/s. KBIT, BLOCK and WAIT override the defaults.
"""

import os
import re
import subprocess
import sys

if not os.environ.get("OWN_NETWORK"):
    os.execvpe(
        "unshare", ["unshare", "-n", sys.executable, *sys.argv], os.environ | {"OWN_NETWORK": "1"}
    )
from fleet import *

KBIT, BLOCK, GROUP = (
    int(os.environ.get("KBIT", "1500" if CONTROL else "500")),
    int(os.environ.get("BLOCK", "3")),
    3001,
)
sh = lambda line, **more: (
    subprocess.run(line.split(), check=True, text=True, stdout=subprocess.PIPE, **more).stdout
)


def shape(c):
    """Both directions between the builder and the sequencers, and nothing else."""
    hosts = ",".join(re.search("@(.*):", node["url"])[1] for node in c.nodes("sequencer"))
    sh("tc qdisc add dev lo root handle 1: htb")
    for way in 10, 11:
        sh(f"tc class add dev lo parent 1: classid 1:{way} htb rate {KBIT}kbit quantum 1500")
        sh(f"tc qdisc add dev lo parent 1:{way} pfifo limit {os.environ.get('QUEUE', '16')}")
    sh(
        "nft -f -",
        input=f"""table ip t {{
 chain o {{
  type filter hook output priority 0
  ct state new meta skgid {GROUP} ip daddr {{ {hosts} }} ct mark set 1
  ct mark 1 ct direction reply meta priority set 1:10
  ct mark 1 ct direction original meta priority set 1:11
 }}
}}
""",
    )
    c.stop("builder-0")
    with open(c.scratch / "builder-0.log", "a") as log:
        c.running["builder-0"] = subprocess.Popen(
            [VEIL, "node", "--config", c.home("builder-0") / "node.toml"],
            group=GROUP,
            stdout=log,
            stderr=log,
            env=ENV
            | {"VEIL_LOG": "info,veil_builder=debug", "RUST_LOG": "info,veil_builder=debug"},
        )
    c.children.append(c.running["builder-0"])
    c.ready("builder-0"), c.trading()


def carried():
    return int(re.search(r"Sent (\d+)", sh("tc -s class show dev lo classid 1:10"))[1]) / 1e6


def scenario():
    sh("ip link set lo up mtu 1500 gso_max_segs 1")
    with fleet(block_time=f"{BLOCK}s", builder=1) as c:
        shape(c)
        load = subprocess.Popen(
            [
                VEIL,
                "load",
                "--cluster",
                c.dir,
                "--out",
                c.scratch / "load",
                "--rate",
                "400",
                "--traders",
                "100",
                "--seconds",
                "11",
            ],
            env=ENV,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        c.children.append(load)
        count = lambda name, metric: float(
            re.search(rf"^{metric} (\S+)", c.http(name, "/metrics")[1], re.MULTILINE)[1]
        )
        until(lambda: count("gateway-0", "veil_gateway_receipts_total") > 0, "receipts", 150, 0.3)
        first, end = (
            c.ledger("status")["height"],
            time.monotonic() + int(os.environ.get("WAIT", 56 * BLOCK)),
        )
        while time.monotonic() < end and load.poll() is None:
            time.sleep(5)
            status = c.status()
            say(
                status["height"],
                status["batches"],
                status["refusing"],
                f"{carried():.1f} MB to the builder",
            )
        receipts, final = (
            count("gateway-0", "veil_gateway_receipts_total"),
            count("ledger-0", "veil_ledger_final_actions_total"),
        )
        late, turns = (
            count("ledger-0", "veil_ledger_late_batches_total"),
            c.log("builder-0").count("the source is silent"),
        )
        check(
            final >= receipts and not late,
            f"at {KBIT} kbit/s, {final:.0f} of {receipts:.0f} receipted trades are final {status['height'] - first} blocks after the first receipt, with {late:.0f} late batches; "
            f"the link has carried {carried():.1f} MB, and the builder gave a download up {turns} times",
        )
        return f"all {receipts:.0f} receipts settled in time, on {carried():.1f} MB"


main(scenario)
