"""One flipped bit in a served wallet's record of fills deletes the later ones in silence, and their numbers go to other fills."""

from faulty import *


def settled(daemon, count):
    return within(
        12,
        lambda: (
            (got := daemon.get("/fills"))["up_to_date"] and got["last"] >= count and got["fills"]
        ),
    )


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        maker, taker = c.funded(maker="50 ETH 5 FEE", taker="100000 USDC 5 FEE")
        daemon = Daemon(maker)
        for size in range(1, 7):
            daemon.quote(ask(2000, size))
            taker("buy", size, "ETH/USDC", "--price", 2000, "--ioc")
        before = settled(daemon, 6) or sys.exit("FAIL (setup): no six fills")
        daemon.child.terminate()
        daemon.child.wait()

        record = maker.desk_log()
        sound = record.read_bytes()
        if not CONTROL:
            flipped = bytearray(sound)
            flipped[len(sound) // 4] ^= 1
            record.write_bytes(flipped)
        taker("sell", "0.5", "ETH/USDC", "--price", 1900)
        maker.restored("phone")("buy", "0.5", "ETH/USDC", "--price", 1900, "--ioc")
        try:
            daemon = Daemon(maker)
        except Broken as refusal:
            check("damaged" in str(refusal), f"(setup) {refusal}")
            return "the daemon named the damage"
        after = settled(daemon, 7) or daemon.get("/fills")["fills"]
        rows = lambda fills: [
            f"{fill['sequence']}: {fill['side']} {fill['base']['amount']}" for fill in fills
        ]
        said = daemon.log.read_text()
        print("before:", rows(before), "\nafter: ", rows(after), "\nsaid:  ", repr(said))
        check(
            rows(after)[:6] == rows(before),
            f"fills {rows(before)} became {rows(after)}, with up_to_date {daemon.get('/fills')['up_to_date']} and no word of damage",
        )
        return "every fill kept its number"


main(scenario)
