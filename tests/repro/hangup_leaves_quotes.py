"""A daemon whose terminal closes must take its quotes off the book, unless it was started under `nohup`."""

from lib import *

STOP = signal.SIGTERM if sys.argv[1:] == ["control"] else signal.SIGHUP


def scenario():
    with cluster("1s", "--sequencers", 1, "--exchange-members", 1) as c:
        (maker,) = c.funded(maker="10 ETH 5 FEE")
        signal.signal(signal.SIGHUP, signal.SIG_IGN)
        bot = Daemon(maker)
        bot.child.send_signal(signal.SIGHUP)
        bot.quote(ask(2000))
        bot.kill()

        signal.signal(signal.SIGHUP, signal.SIG_DFL)
        bot = Daemon(maker)
        bot.quote(ask(2000))
        bot.child.send_signal(STOP)
        bot.child.wait(60)
        check(not maker("book", "ETH/USDC")["ask"], "the daemon has ended, and its quote stands")
        return "the quote ended with the daemon"


main(scenario)
