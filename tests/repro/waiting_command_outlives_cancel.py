"""A `sell` waits for its folder's stalled daemon, while another device cancels all. It must place nothing afterwards. In the control nothing is cancelled, and it rests."""

from lib import signal_child
from patient import *

CONTROL = sys.argv[1:] == ["control"]


def is_called(folder):
    """Whether a connection waits at the port of the folder's desk."""
    (lock,) = folder.glob("desk-*-lock")
    port = int.from_bytes(lock.read_bytes()[:2], "little")
    rows = map(str.split, Path("/proc/net/tcp").read_text().splitlines())
    return any(row[2].endswith(f":{port:04X}") and row[3] == "01" for row in rows)


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        (maker,) = c.funded(maker="20 ETH 5 FEE")
        phone, bot = Daemon(maker.restored("phone")), Daemon(maker)
        c.accepting()
        signal_child(bot.child, signal.SIGSTOP)
        selling = maker.spawn("sell", 1, "ETH/USDC", "--price", 2000)
        until(lambda: is_called(maker.dir), "visit", 30, 0.02)
        if not CONTROL:
            phone.post("/cancel", all=True)
        bot.child.send_signal(signal.SIGCONT)
        finish(selling)
        left = len(phone.get("/orders")["orders"])
        check(left == CONTROL, f"the command left {left} orders")
        return "the command heeded the cancel"


main(scenario)
