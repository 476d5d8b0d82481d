"""A leader can still call out, but nobody can reach its port, as after a wrong firewall rule; another member must take over."""

import itertools

from lib import *

if "inside" not in sys.argv:
    # The rules go only into a network namespace of the script's own.
    os.execvp(
        "unshare",
        [
            "unshare",
            "--net",
            "sh",
            "-c",
            'ip link set lo up && exec "$@"',
            "sh",
            sys.executable,
            *sys.argv,
            "inside",
        ],
    )
assert os.readlink("/proc/self/ns/net") != os.readlink(f"/proc/{os.getppid()}/ns/net"), (
    "not in a namespace of its own"
)
CONTROL = "control" in sys.argv
ROLES = [word for word in sys.argv[1:] if word in ("sequencer", "ledger", "exchange")] or [
    "exchange",
    "ledger",
    "sequencer",
]
SECONDS = {"exchange": 20, "ledger": 20, "sequencer": 65}


def nft(text):
    subprocess.run(["nft", "-f", "-"], input=text + "\n", text=True, check=True)


def scenario():
    with cluster() as c:
        w, taker = c.funded(w="100 ETH 9 FEE", taker="90000 USDC 9 FEE")
        w("sell", 40, "ETH/USDC", "--price", 2000)
        bot = Daemon(taker)

        def trade():
            result = bot.post(
                "/orders",
                False,
                market="ETH/USDC",
                side="buy",
                amount="0.01",
                price="2000",
                ioc=True,
            )
            return time.monotonic() - began, result.code, result.message[:100]

        for role in ROLES:
            c.accepting(), time.sleep(4)
            leader = c.leader(role)
            # The control closes a follower's port.
            node = (
                next(n for n in c.nodes(role) if n["name"] != leader["name"]) if CONTROL else leader
            )
            port, began = node["url"].split(":")[2].split("/")[0], time.monotonic()
            with meanwhile(trade, 0.5) as trades:
                time.sleep(3)
                nft(
                    f"table inet cut {{ chain in {{ type filter hook input priority 0; tcp dport {port} drop; }}; }}"
                )
                time.sleep(SECONDS[role])
                status = c.status()
                healed = time.monotonic() - began
                nft("delete table inet cut")
            good = [0] + [at for at, code, _ in trades if not code and at < healed] + [healed]
            gap = max(b - a for a, b in itertools.pairwise(good))
            print(
                f"{node['name']}: longest gap {gap:.1f} s of {SECONDS[role]}; refusing: {status.get('refusing')}; leaders:",
                [n["name"] for n in status["nodes"] if n["leader"]],
                status["batches"],
                {m for _, code, m in trades if code},
            )
            check(
                gap < 15,
                f"with the port of {node['name']} closed, nothing traded for {gap:.0f} s, until it was opened again",
            )
        c.accepting()
        c.settle(taker)
        late = [row for row in taker.history("trade") if row["status"] == "late"]
        print("bond burned:", veil("audit", "--cluster", c.dir, must=False).json.get("bond_burned"))
        check(not late, f"{len(late)} receipted trades settled late")
        return "trades went on, and settled in time"


main(scenario)
