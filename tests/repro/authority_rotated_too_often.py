"""Each authority makes every certificate longer. Failed runs of `rotate-key authority` must not pile them up, and no run may leave a cluster that cannot trade."""

from fleet import *


def scenario():
    with fleet(sequencer=1, gateway=2) as c:
        keys = c.dir / "keys" / "authority.key"
        alice = c.wallet("alice")
        alice.cluster = Cluster(c.scratch / "alices-machine", ())  # She keeps the first URLs.
        alice.cluster.dir.mkdir(parents=True)
        shutil.copy(c.dir / "cluster.toml", alice.cluster.dir)

        def count():
            return len(keys.read_text().split())

        # Stands for sixty runs that were killed.
        keys.write_text("".join(os.urandom(32).hex() + "\n" for _ in range(60)) + keys.read_text())
        c.stop("gateway-1")
        for _ in range(2):
            c.operator("rotate-key", "authority", must=False)
        if not check(count() == 61, f"two failed runs left {count()} authorities"):
            return None
        c.start("gateway-1")
        c.ready("gateway-1")

        for _ in range(12):
            run = c.operator("rotate-key", "authority", must=False)
            if "64 authorities" in run.message:
                break
        check(
            count() == 64 and "64 authorities" in run.message,
            f"with {count()} authorities, a run gave {run.code}: {run.message}",
        )
        for name in "gateway-0", "gateway-1":
            c.stop(name)
            c.start(name)
        c.trading()
        alice("fund", 10, "USDC")
        until(lambda: not alice.attempt("withdraw", 1, "USDC").code, "a receipt", 120, 1)
        return "the last rotation was refused, and the first URLs still trade"


main(scenario)
