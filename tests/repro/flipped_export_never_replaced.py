"""One bit flips in the header of an export's last block. The next export, from a sound ledger, must replace that file, and claim no lost block.

In the control the bit flips in the block before.
"""

from fleet import *


def scenario():
    with fleet(sequencer=1) as c:
        file, sizes = c.scratch / "chain.bin", {}
        c.blocks(6)

        def export():
            blocks = c.ledger("export", "--out", file)["blocks"]
            sizes[blocks] = file.stat().st_size
            return blocks if {blocks - 1, blocks - 2} <= set(sizes) else None

        last = until(export, "three exports in a row", 30, 0.2)
        data = bytearray(file.read_bytes())
        data[sizes[last - 2 if CONTROL else last - 1] + 24] ^= 1
        file.write_bytes(data)
        c.blocks(3)
        done = veil("ledger", "export", "--out", file, "--cluster", c.dir, must=False)
        check(not done.code, f"it said: {done.message.split(': ', 2)[-1]}")
        return "the damaged export was replaced"


main(scenario)
