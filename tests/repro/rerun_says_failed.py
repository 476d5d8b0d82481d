"""A rerun of a withdrawal that has paid says `failed`, which means never, if `target.toml` is damaged."""

from faulty import *


def scenario():
    with cluster("1s", "--exchanges", 0, "--sequencers", 1) as c:
        (alice,) = c.funded(alice="100 USDC 1 FEE")
        command = (
            "wallet",
            "withdraw",
            25,
            "USDC",
            "--request-id",
            "invoice-1042",
            "--wallet",
            alice.dir,
        )
        with open("/dev/full", "w") as lost:  # The first run pays, but its answer is lost.
            first = subprocess.run(
                [VEIL, "--json", *map(str, command)],
                env=ENV,
                stdout=lost,
                stderr=subprocess.DEVNULL,
            )
        check(
            first.returncode == 3 and alice.held()["USDC"] == 75,
            "(setup) the first run did not pay unseen",
        )

        target = alice.dir / "target.toml"
        if not CONTROL:
            target.write_bytes(target.read_bytes()[:30])
        rerun = veil(*command, must=False)
        print(
            "rerun:", rerun.code, rerun.json.get("outcome"), rerun.message[:120].replace("\n", " ")
        )
        check(
            rerun.code in (0, 3),
            f"25 USDC have been paid, and the rerun exits {rerun.code} with `{rerun.json.get('outcome')}`",
        )
        return "the rerun did not deny the payment"


main(scenario)
