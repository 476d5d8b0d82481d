"""A command whose first move has been taken, and whose answer is held back."""

from patient import *
from tampering import *


class Halfway:
    def __init__(self, c, wallet, *args, is_taken=True):
        moved, self.go = threading.Event(), threading.Event()

        def submit(requests):
            # A move that is not to be taken waits here in place of its answer.
            for reply in self.gateway.honestly(requests) if is_taken else requests:
                if reply:
                    moved.set()
                    while not self.go.wait(0.1):
                        yield b""
                yield reply

        self.gateway = Gateway(c, submit)
        c.accepting()
        self.child = wallet.spawn(*args, "--gateway", self.gateway.url)
        until(moved.is_set, "move")

    def finish(self):
        self.go.set()
        result = finish(self.child)
        self.gateway.server.stop(0)
        return result

    def kill(self):
        self.child.kill()
        self.finish()
