"""The ledger and the sequencer go back to one backup, and so lose a final fill of a resting order. Its owner resumes it, and it fills again. A watcher that has read both batches must not learn the difference of the two amounts.

In the control nothing goes back, and the watcher compares two successive fills."""

from guards_rollback import *
from taking import take


def first_leg(ledger, batch):
    """The posted name and ciphertext of the maker's leg, in a batch of one fill."""
    data = ledger.call("GetBatch", client.field(1, batch))[2][0]
    head = client.uint(2**31 + 1, 32) + client.uint(161, 32)
    bits, fields = client.number(data.split(head)[1][:161]), []
    for width in 2, 155, 64, 248, *client.WIDTHS:
        bits, fields = bits >> width, [*fields, bits % 2**width]
    return fields[1], fields[4:]


def scenario():
    with fleet(sequencer=1, exchange=1) as c:
        alice, bob, carol = c.funded(
            alice="5 ETH 1 FEE", bob="9000 USDC 1 FEE", carol="9000 USDC 1 FEE"
        )
        keys, restored = c.scratch / "public" / "keys", ["ledger-0", "sequencer-0", "gateway-0"]
        keys.mkdir(parents=True)
        (keys / "ledger-0").symlink_to(c.dir / "ledger-0" / "keys")

        def watch(taker, amount):
            if take(taker, amount) == "0":
                return None
            c.quiet(taker)
            ledger = client.Node(keys.parent, c.nodes("ledger")[0])
            return first_leg(ledger, c.ledger("status")["final_batches"] - 1)

        alice("sell", 4, "ETH/USDC", "--price", 2000)
        for taker in bob, carol:
            take(taker, "0.01")
        c.quiet(alice, bob, carol)
        unaware = alice.copy("unaware")
        c.stop(*c.running)
        copy_data(c, *restored)

        def start():
            c.start(*c.running)
            c.trading()
            unaware.resume_orders()

        start()
        name, first = watch(bob, "0.51234567")
        c.cut_power(*c.running)
        if not CONTROL:
            (c.home("gateway-0") / "keys" / "last-receipt").unlink()
            for node in restored:
                c.restore(node)
        start()
        if again := watch(carol, "0.3"):
            difference = (first[0] - again[1][0]) % 2**26
            check(
                difference != 21234567,
                f"two posted legs (same name: {name == again[0]}) differ by {difference}, as do the fills of 0.51234567 and 0.3 ETH",
            )
        return "the batches show no difference of amounts"


main(scenario)
