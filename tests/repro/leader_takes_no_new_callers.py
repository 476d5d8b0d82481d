"""A leader keeps its connections, but its port takes no new ones, as after a change to a stateful firewall. Another member must take over."""

from lib import *

if not os.environ.get("OWN_NETWORK"):
    os.execvpe(
        "unshare", ["unshare", "-n", sys.executable, *sys.argv], os.environ | {"OWN_NETWORK": "1"}
    )
ROLES = "ledger", "sequencer", "exchange"


def scenario():
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with cluster() as c:
        old = [c.leader(role) for role in ROLES]
        ports = ", ".join(node["url"].split(":")[2].split("/")[0] for node in old)
        rule = f"tcp dport {{ {ports} }} tcp flags syn reject with tcp reset"
        table = f"table inet cut {{ chain in {{ type filter hook input priority 0; {rule}; }}; }}\n"
        subprocess.run(["nft", "-f", "-"], input=table, text=True, check=True)
        # The status, too, needs new connections, so it sees only a leader that takes them.
        leaderless = lambda: set(ROLES) - {it["role"] for it in c.status()["nodes"] if it["leader"]}
        if not within(60, lambda: not leaderless()):
            check(False, f"no new client can reach a leader of these: {sorted(leaderless())}")
        subprocess.run(["nft", "delete", "table", "inet", "cut"], check=True)
        return "each group has a leader that new clients can reach"


main(scenario)
