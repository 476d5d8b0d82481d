"""A client fills the ledger's memory with faucet accounts, until it takes no more from clients. The operator must still be able to replace a key, remove a node and add to the bond. The machine's figure for its available memory is a file in this script's own mount namespace.

In the control there is memory to spare. Needs root."""

import re
from pathlib import Path

import grpc

import client
from client import SigningKey, field, item_list, uint
from rig import *

isolate()
EVERY_TOKEN = b"\0" + item_list([uint(asset, 16) + uint(1, 64) for asset in range(1000)])


def scenario():
    with fleet(sequencer=1, prover=2) as c:
        real, shown = Path("/proc/meminfo").read_text(), c.scratch / "meminfo"
        shown.write_text(real)
        sh("mount", "--bind", shown, "/proc/meminfo")
        keys = c.scratch / "public" / "keys"
        keys.mkdir(parents=True)
        (keys / "ledger-0").symlink_to(c.dir / "ledger-0" / "keys")
        ledger = client.Node(keys.parent, c.nodes("ledger")[0])
        chain = ledger.call("GetStatus")[2][0][8:40]

        def resident_kib():
            status = Path(f"/proc/{c.running['ledger-0'].pid}/status").read_text()
            return int(status.split("VmRSS:")[1].split()[0])

        def leave(kib):
            if not CONTROL:
                shown.write_text(re.sub(r"MemAvailable: +\d+", f"MemAvailable: {kib}", real))

        def refusal(accounts=1):
            sign = lambda: client.wire.transaction(SigningKey.generate(), chain, 0, EVERY_TOKEN)
            signed = [sign()["encoding"] for _ in range(accounts)]
            try:
                ledger.call("Submit", field(1, item_list(signed)))
            except grpc.RpcError as error:
                return error.details()
            return ""

        until(lambda: not refusal(100) and resident_kib() > 450 << 10, "a large state", 240, 0.1)
        leave(1024)
        until(lambda: CONTROL or "out of memory" in refusal(), "refusal of clients")
        for line in (
            ("operator", "rotate-key", "receipt", "--cluster", c.dir),
            ("cluster", "remove", "prover-1", "--dir", c.dir),
            ("operator", "bond", "1", "--cluster", c.dir),
        ):
            try:
                done = veil(*line, must=False, timeout=40)
            except subprocess.TimeoutExpired:
                done = Result(124, "", "it had not returned after 40 s")
            check(not done.code, f"`{' '.join(line[:3])}` failed: {done.message[-200:]}")
        return "the operator could still govern"


main(scenario)
