"""A link to the exchange that holds every order back, and passes all else on."""

from relaying import *


class Lossy(Relay):
    def __init__(self, c):
        self.held, self.is_holding, self.lock = [], True, threading.Lock()
        super().__init__(c)

    def up(self, message):
        with self.lock:
            if self.is_holding and message.startswith(OPEN):
                self.held.append(message)
                return []
        return [message]

    def deliver(self):
        """Lets the orders arrive that were held, even if their wallet has gone, and waits for the log's answers."""
        with self.lock:
            self.is_holding = False
        for message in dict.fromkeys(self.held):
            stream = self.stream_of(order_of(message)[:32])
            stream.send(message)
            patience = threading.Timer(60, stream.replies.cancel)
            patience.start()
            next(reply for reply in stream.replies if order_of(message) in reply or each(reply, 4))
            patience.cancel()
            stream.close()

    def lose(self, wallet, *args):
        """Runs a command until its order is on the way, and kills it."""
        child = self.start(wallet, *args)
        child.kill()
        child.wait()

    @contextmanager
    def delaying(self, wallet, *args):
        """Yields a command whose order is on its way, and then lets that arrive."""
        yield self.start(wallet, *args)
        self.deliver()

    def start(self, wallet, *args):
        self.held, self.is_holding = [], True
        self.cluster.accepting()
        child = wallet.spawn(*args, *self.flags)
        until(lambda: self.held or child.poll() is not None, "order on its way", pause=0.01)
        if not self.held:
            raise Broken(f"{args[0]} sent no order: {finish(child).message}")
        return child
