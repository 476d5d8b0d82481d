"""A sequencer's and a ledger replica's disks fill up. Each must say that it waits for room, and catch up by itself once it has some."""

from contextlib import ExitStack

from fleet import *


def scenario():
    with fleet(ledger=3) as c, ExitStack() as mounts:
        (alice,) = c.funded(alice="100 USDC 1 FEE")
        for role in "sequencer", "ledger":
            name = next(node["name"] for node in c.nodes(role) if not node["leader"])
            data = c.home(name) / "data"
            c.stop(name)
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=200m", "tmpfs", data], check=True)
            mounts.callback(subprocess.run, ["umount", "--lazy", data])
            # It runs a program that an upgrade then replaces.
            installed = c.scratch / f"veil-{role}"
            use(shutil.copy(VEIL, installed))
            c.start(name)
            use(VEIL)
            c.ready(name)
            installed.unlink()
            installed.symlink_to(VEIL)
            subprocess.run(
                ["dd", "if=/dev/zero", f"of={data}/ballast", "bs=1M"], capture_output=True
            )
            alice("withdraw", 1, "USDC")
            waits = within(90, lambda: "waiting for room" in c.http(name, "/ready")[1])
            check(waits and c.running[name].poll() is None, f"{name} does not wait for room")
            shown = within(
                30, lambda: "room" in str([node["waiting_for"] for node in c.nodes(role)])
            )
            check(shown, f"the status does not say that {name} waits for room")
            (data / "ballast").unlink()
            check(within(60, lambda: c.http(name, "/ready")[0] == 200), f"{name} stays down")
        return "both waited for room, and came back"


main(scenario)
