"""A machine with a node of every role dies, and one command replaces it. A wallet that knows only the first gateway, and did not run meanwhile, must find the new one."""

from fleet import *


def scenario():
    with scratch_folder() as scratch:
        c = Fleet(Path(scratch))
        try:
            return replace_in(c)
        finally:
            for child in c.children:
                child.kill()
                child.wait()


def replace_in(c):
    dead, second, third, new = (c.host() for _ in range(4))
    roles = "ledger", "sequencer", "builder", "prover"
    lines = [f"{role} {host}" for role in roles for host in (dead, second, third)]
    hosts = c.scratch / "hosts.txt"
    hosts.write_text("\n".join([*lines, f"gateway {dead}", f"exchange {dead} {second} {third}"]))
    flags = "--block-time", "1s", "--proof-cost", "0s"
    nodes = veil("cluster", "init", "--hosts", hosts, "--out", c.dir, *flags)["nodes"]
    c.deploy(*(node["name"] for node in nodes))
    c.trading()
    (alice,) = c.funded(alice="100 USDC 1 FEE")
    alice.cluster = Cluster(c.scratch / "public", ())
    alice.cluster.dir.mkdir(parents=True)
    shutil.copy(c.dir / "cluster.toml", alice.cluster.dir)

    def on(host):
        return [node["name"] for node in nodes if node["monitor"].startswith(f"{host}:")]

    c.kill(*on(dead))
    made = veil("cluster", "replace", "--dir", c.dir, dead, new)["nodes"]
    check(len({node["role"] for node in made}) == len(made) == 6, f"the new machine gets {made}")
    again = veil("cluster", "replace", "--dir", c.dir, dead, new, must=False)
    check(again.json.get("nodes") == made, f"a second run says {again.message}")
    names = [node["name"] for node in made]
    for name in on(dead):
        shutil.rmtree(c.home(name))
    c.deploy(*names)
    c.ready(*names)

    c.kill(*on(second))
    c.trading()
    alice("withdraw", 1, "USDC")
    c.settle(alice)
    check([row[2] in SETTLED for row in rows(alice)] == [True], f"alice has {rows(alice)}")
    return "the new machine did the dead one's work"


main(scenario)
