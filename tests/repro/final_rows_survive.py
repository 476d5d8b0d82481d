"""An ended order's terms are on the sequencers' disks. They must outlast a restart of them all, an emptied
replica and a damaged file. The control has none of those faults."""

from fleet import *


def scenario():
    with fleet(exchange=1) as c:
        names = c.named("sequencer")
        for name in names:
            config = c.home(name) / "node.toml"
            often = "snapshot_every_bytes = 300"
            config.write_text(re.sub(r"snapshot_every_bytes = \d+", often, config.read_text()))
            c.stop(name)
            c.start(name)
            c.ready(name)
        c.trading()
        (trader,) = c.funded(trader="5 ETH 1 FEE")
        order = trader("sell", 1, "ETH/USDC", "--price", 2000)["id"]
        trader("cancel", order)

        def kept(name):
            file = c.home(name) / "data" / "nullifiers" / "rows-0.outcomes"
            return file.read_bytes() if file.exists() else b""

        def look(after):
            c.ready(*names, seconds=120)
            c.trading()
            phone = trader.restored(after.replace(" ", "-"))
            shows_terms = lambda: '"price":"2000"' in phone.attempt("orders", order).out
            check(within(30, shows_terms, 1), f"the order has no terms after {after}")
            check(within(60, lambda: set(map(kept, names)) == {row}, 1), f"{after} changed a row")

        # Its header has 16 bytes.
        until(lambda: all(len(kept(name)) > 16 for name in names), "the row on each disk", 180, 1)
        row = kept(names[0])
        check(bytes.fromhex(order)[::-1] not in row, "the file shows the order's id")
        look("a minute")
        if not CONTROL:
            c.stop(*names)
            c.start(*names)
            look("a restart")

            c.kill(names[0])
            c.wipe(names[0])
            c.start(names[0])
            look("a wipe")

            c.stop(names[1])
            file = c.home(names[1]) / "data" / "nullifiers" / "rows-0.outcomes"
            file.write_bytes(row[:50] + bytes([row[50] ^ 1]) + row[51:])
            c.start(names[1])
            look("a flipped bit")
        return "the order kept its terms"


main(scenario)
