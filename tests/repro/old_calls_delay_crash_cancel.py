"""A daemon that starts after a crash must end its quotes (A11). What it reads until then must not grow with the calls that it has had."""

from concurrent.futures import ThreadPoolExecutor

from patient import *
from taking import best_ask

LANES, QUOTES, CALLS = 4, 64, 12_000
# The calls hold 768,000 settings, so this is under 11 bytes for each.
GROWTH_MAX = 8 << 20


def asks(lane, step):
    return [
        ask(2200 + n + step, "0.01", f"q{lane}-{n}", limit="2000", expires="40m")
        for n in range(QUOTES)
    ]


def requote(bot, lane, calls):
    quoted(bot, *asks(lane, 0))
    settings = [asks(lane, step) for step in (1, 0)]
    for n in range(calls):
        quoted(bot, *settings[n % 2])


def bytes_read(child):
    counts = Path(f"/proc/{child.pid}/io").read_text().split()
    return int(counts[counts.index("rchar:") + 1])


def scenario():
    with cluster("2s", "--sequencers", 1, "--exchange-members", 1) as c:
        (maker,), reader = c.funded(maker="100 ETH 50 FEE"), c.wallet("reader")
        bot, reads = Daemon(maker), []
        for calls in 0, CALLS:
            with ThreadPoolExecutor(LANES) as pool:
                list(pool.map(lambda lane: requote(bot, lane, calls // LANES), range(LANES)))
            bot.kill()
            if not best_ask(reader):
                raise Broken("no quote stands")
            bot = Daemon(maker)
            check(within(60, lambda: not best_ask(reader)), "the quotes outlived the restart")
            reads.append(bytes_read(bot.child))
        found = f"a start read {reads[0] >> 10} KiB, and after {CALLS} calls {reads[1] >> 10} KiB"
        check(reads[1] - reads[0] < GROWTH_MAX, found)
        return found


main(scenario)
