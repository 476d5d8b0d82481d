"""One bit flips in an exchange's `market-rules`, which names a halted market. Another market must not be halted by it (I5). In the control no bit flips."""

from fleet import *


def scenario():
    with fleet(sequencer=1, exchange=1) as c:
        name = "exchange-0"
        path = c.home(name) / "keys" / "market-rules"
        c.operator("market", "T1/USDC", "--halt")
        # With no rules, it has only a version, a count and a checksum.
        until(lambda: len(path.read_bytes()) > 37, "saved rules")
        c.stop(name)
        if not CONTROL:
            data = bytearray(path.read_bytes())
            say(data.hex())
            data[5] ^= 1  # After the version and the count: the base asset, T1 to T0.
            path.write_bytes(data)
        c.start(name)
        has_stopped = lambda: c.running[name].poll() is not None
        until(lambda: has_stopped() or c.status()["trading"], "an exchange")
        if has_stopped():
            check("market-rules" in c.log(name).splitlines()[-1], "it stopped, and named no file")
            return "the damage was named"
        halted = within(5, lambda: c.operator("market", "T0/USDC")["halted"])
        check(not halted, "T0/USDC is halted, though only T1/USDC ever was, and no damage is named")
        return "no other market is halted"


main(scenario)
