"""One ledger replica is down for two empty blocks. Then a second loses its disk, and the third hangs. The operator trusts the first one's disk, and trading goes on. The third then wakes without a restart. Its data must count as empty (R20), so it must show the same final blocks as the others (S1, S9), and do them no harm when it leads (R6).

The control restarts the third instead of waking it."""

from exports import chain_of
from fleet import *


def export(c, name):
    url = next(it["url"] for it in c.nodes("ledger") if it["name"] == name)
    file = c.scratch / uuid.uuid4().hex
    veil("ledger", "export", "--ledger", url, "--out", file)
    return chain_of(file)


def scenario():
    with fleet(ledger=3, sequencer=1) as c:
        kept, emptied, hung = group = c.named("ledger")
        c.cut_power(kept)
        c.blocks(2)
        time.sleep(0.3)
        c.signal(signal.SIGSTOP, hung)
        c.cut_power(emptied)
        c.wipe(emptied)
        c.start(kept, emptied)
        trust_disk(c, kept)
        c.ready(kept, emptied)
        if CONTROL:
            c.kill(hung)
            c.start(hung)
        else:
            c.signal(signal.SIGCONT, hung)
        c.blocks(6)
        c.ready(*group)
        c.trading()

        (alice,) = c.funded(alice="100 USDC 1 FEE")
        c.blocks(4)
        ours, theirs = export(c, kept), export(c, hung)
        check(
            ours.startswith(theirs) or theirs.startswith(ours),
            f"{hung} has other final blocks than {kept}, and its /ready is {c.http(hung, '/ready')[0]}",
        )

        # A rolling restart, until the woken replica leads.
        leads = lambda name: "\nveil_replica_leader 1" in c.http(name, "/metrics")[1]
        stopped = lambda: [name for name in group if c.running[name].poll() is not None]
        for _ in range(12):
            if stopped() or leads(hung):
                break
            if leader := next(filter(leads, (kept, emptied)), None):
                c.kill(leader)
                time.sleep(0.3)
                c.start(leader)
            time.sleep(3)
        else:
            raise Broken(f"{hung} never came to lead")
        for _ in range(3):
            c.start(*stopped())
            time.sleep(4)
        for name in stopped():
            check(
                False,
                f"{name} stops at every start: {c.log(name).splitlines()[-1].split('Error: ')[-1]}",
            )
        seen = alice.attempt("balance")
        check(not seen.code, f"the ledger no longer answers: {seen.message}")
        return "the woken replica took the group's chain"


main(scenario)
