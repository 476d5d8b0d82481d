"""Runs a wallet command through relays that keep back one thing which it submits, and kills it there."""

import grpc

import lib
from books import *
from wire import channel, serve


class Interrupted:
    """`held` is true unless the command ended before its submission number `step`, which counts from 0."""

    def __init__(self, wallet, request, step):
        c, self.step, self.lock = wallet.cluster, step, threading.Lock()
        self.seen, self.held, self.over = [], None, threading.Event()
        self.upstreams, servers, flags = {}, [], []
        for role in ("ledger", "gateway"):
            nodes = c.nodes(role)
            self.upstreams[role] = [channel(c, node) for node in nodes]
            pairs = zip(nodes, self.upstreams[role], strict=True)
            served = [serve(c, node, self.relay_to(role, upstream)) for node, upstream in pairs]
            servers += [server for server, _ in served]
            flags += ["--" + role, ",".join(url for _, url in served)]
        line = [lib.VEIL, "--json", "wallet", *map(str, request), "--wallet", wallet.dir, *flags]
        child = subprocess.Popen(line, env=ENV, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        c.children.append(child)
        try:
            until(lambda: self.held or child.poll() is not None, "submission", 180)
            child.kill()
            self.result = finish(child)
        finally:
            self.over.set()
            for server in servers:
                server.stop(0)

    def relay_to(self, role, upstream):
        def passing(method, requests):
            for message in requests:
                if method.endswith("/Submit") and message:
                    with self.lock:
                        # A client tries one replica after another with the same message.
                        self.seen += [message] * (message not in self.seen)
                        if self.seen.index(message) == self.step:
                            self.held = role, method, message
                    if self.held:
                        self.over.wait()
                        return
                yield message

        def relay(method, requests, context):
            try:
                if role == "gateway" and method.endswith("/Submit"):
                    context.send_initial_metadata(())
                yield from upstream.stream_stream(method)(passing(method, requests))
            except grpc.RpcError as error:
                context.set_trailing_metadata(error.trailing_metadata() or ())
                context.abort(error.code(), error.details())

        return relay

    def deliver(self):
        """Lets the message arrive at last, and returns once it has an answer."""
        role, method, message = self.held
        answered = threading.Event()

        def once():
            yield message
            if role == "gateway":
                answered.wait(60)

        def is_answered_by(upstream):
            try:
                return any(upstream.stream_stream(method)(once(), timeout=60))
            except grpc.RpcError:
                return False

        until(lambda: any(map(is_answered_by, self.upstreams[role])), "answer", 120)
        answered.set()


def killed_at(wallet, request, step):
    run = Interrupted(wallet, request, step)
    if not run.held:
        raise Broken(f"`{request[0]}` ended before its step {step}: {run.result.message}")
    return run
