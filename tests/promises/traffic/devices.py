"""A wallet's folder with its daemon and feed. It records what it sends and gets back."""

import http.client
import json
import random
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Sequence
from time import time as now
from typing import Any

from record import Event, is_settled
from traffic.harness import ENV, VEIL, Broken, Feed, Result
from traffic.requests import call_of, words_of
from traffic.world import Phrase, World


class Socket(Feed):  # type: ignore[misc]
    """A feed that answers pings, and records what it hears."""

    def __init__(self, device: "Device", query: str) -> None:
        self.device, self.number = device, next(device.w.numbers)
        super().__init__(device, query)

    def listen(self) -> None:
        d = self.device
        try:
            while len(head := self.stream.read(2)) == 2 and head[0] & 15 != 8:
                size = (
                    head[1]
                    if head[1] < 126
                    else int.from_bytes(self.stream.read(2 if head[1] == 126 else 8), "big")
                )
                body = self.stream.read(size)
                if head[0] & 15 == 9:
                    self.socket.sendall(bytes([0x8A, 0x80 | size, 0, 0, 0, 0]) + body)
                elif head[0] & 15 == 1 and (news := json.loads(body))["type"] != "final":
                    if news["type"] == "fill":
                        d.sequence = news["sequence"]
                    d.note("news", feed=self.number, news=news)
        except (OSError, ValueError):
            pass
        self.closed = True


class Device:
    def __init__(
        self, w: World, phrase: Phrase, served: bool, guarded: bool = False, quoting: bool = False
    ) -> None:
        self.w, self.phrase, self.served, self.guarded, self.quoting = (
            w,
            phrase,
            served,
            guarded,
            quoting,
        )
        self.name = f"{phrase.name}.{next(w.numbers)}"
        self.dir, self.gid = w.c.scratch / self.name, w.c.mark(self.name)
        self.child: subprocess.Popen[bytes] | None = None
        self.port: int | None = None
        self.feed: Socket | None = None
        self.on_start: Callable[[], object] = lambda: None
        self.idle, self.sequence, self.retired, self.wanted = threading.Lock(), 0, False, True
        self.commands: set[subprocess.Popen[bytes]] = set()
        # Each request whose outcome is unknown, with the way in which it was sent.
        self.doubts: dict[str, tuple[Event, str]] = {}

    def note(self, type: str, **fields: Any) -> Event:
        return self.w.add(type, phrase=self.phrase.name, dev=self.name, **fields)

    def spawn(
        self, words: Sequence[object], target: list[str] | None = None, **pipes: Any
    ) -> subprocess.Popen[bytes]:
        line = [
            VEIL,
            "--json",
            "wallet",
            *words,
            "--wallet",
            self.dir,
            *(target or ["--cluster", self.w.public]),
        ]
        pipes = {
            "stdin": subprocess.PIPE,
            "stdout": subprocess.PIPE,
            "stderr": subprocess.PIPE,
        } | pipes
        with self.idle:
            child = subprocess.Popen(list(map(str, line)), env=ENV, group=self.gid, **pipes)
            self.commands |= {child} if words[0] != "serve" else set()
        return child

    def run(
        self,
        words: Sequence[object],
        stdin: str = "",
        kill_after: float = 150,
        target: list[str] | None = None,
        pause: tuple[float, float] | None = None,
    ) -> Any:
        child = self.spawn(words, target)
        if pause:
            time.sleep(pause[0])
            child.send_signal(signal.SIGSTOP)
            time.sleep(pause[1] if child.poll() is None else 0)
            child.send_signal(signal.SIGCONT)
        try:
            out, err = child.communicate(stdin.encode(), kill_after)
        except subprocess.TimeoutExpired:
            child.kill()
            out, err = child.communicate()
        self.commands.discard(child)
        return Result(child.returncode, out.decode(), err.decode())

    def must(self, *words: object, **options: Any) -> Any:
        if (result := self.run(words, **options)).code:
            raise Broken(f"{self.name} {words[0]} gave {result.code}: {result.message[-300:]}")
        return result.json

    def http(
        self,
        method: str,
        path: str,
        body: Event | None,
        patience: float = 100,
        is_new: bool = False,
    ) -> tuple[int | None, Any]:
        link = http.client.HTTPConnection("127.0.0.1", self.port or 1, timeout=patience)
        try:
            if not self.port:
                raise ConnectionRefusedError
            link.request(
                method,
                path,
                json.dumps(body) if body else None,
                {"Authorization": f"Bearer {self.token}"}
                | ({"Veil-First-Attempt": "true"} if is_new else {}),
            )
            answer = link.getresponse()
            return answer.status, json.loads(answer.read())
        except ConnectionRefusedError:
            return None, None
        except (OSError, http.client.HTTPException) as error:
            return 0, {"lost": repr(error)}
        finally:
            link.close()

    def answered(
        self, op: Event, via: str, sent: float, status: int, answer: Event, **more: Any
    ) -> Event:
        good = status == (0 if via == "command" else 200)
        outcome = answer.get("outcome") or ("done" if good else "unknown")
        event = self.note(
            "call", op=op, via=via, sent=sent, status=status, outcome=outcome, answer=answer, **more
        )
        if "rid" in op and not op.get("altered") and op["kind"] != "quote":
            if outcome == "unknown":
                self.doubts[op["rid"]] = op, via
            elif is_settled(event):
                self.doubts.pop(op["rid"], None)
            if outcome == "done":
                self.learn(op, answer)
        return event

    def learn(self, op: Event, answer: Event) -> None:
        kind, orders = op["kind"], self.phrase.orders
        if kind in ("order", "replace") and answer["status"] in ("open", "unknown"):
            orders[answer["id"]] = answer["market"], answer["side"]
        if kind in ("offer", "invoice") and not (file := self.w.files / op["rid"]).exists():
            file.write_text(json.dumps(answer["file"]))
            getattr(self.w, kind + "s").append((op["rid"], self.phrase))

    def attempt(
        self,
        op: Event,
        via: str,
        cut_short: float | None = None,
        pause: tuple[float, float] | None = None,
        **more: Any,
    ) -> Event:
        sent = now()
        if via == "command":
            words = words_of(op, self.w.files, self.name) + (
                ["--request-id", op["rid"]] if "rid" in op and not op.get("unnamed") else []
            )
            result = self.run(words, kill_after=cut_short or 150, pause=pause)
            more |= {"stderr": result.err[-400:], "cut_short": cut_short, "pause": pause}
            return self.answered(op, via, sent, result.code, result.json, **more)
        is_new = more.get("is_new", False)
        status, answer = self.http(*call_of(op, self.w.files), cut_short or 100, is_new)
        if status is None:
            return {"outcome": "not sent"}
        return self.answered(op, via, sent, status, answer, cut_short=cut_short, **more)

    def batch(self, ops: list[Event]) -> None:
        names = {"order": "place"}
        calls = [{names.get(op["kind"], op["kind"]): call_of(op, self.w.files)[2]} for op in ops]
        sent = now()
        status, answer = self.http("POST", "/batch", {"calls": calls})
        results = (
            answer["results"]
            if status == 200
            else [{"status": status, "failure": answer}] * len(ops)
        )
        for op, it in zip(ops, results if status is not None else [], strict=False):
            self.answered(
                op,
                "api",
                sent,
                it["status"],
                it.get("order") or it.get("cancelled") or it["failure"],
                batched=True,
            )

    def start(self) -> bool:
        with open(f"{self.dir}.log", "a") as log:
            self.note("daemon", what="starting")
            self.ending, child = False, self.spawn(["serve", "--listen", "127.0.0.1:0"], stderr=log)
        self.child = child
        self.w.c.children.append(child)
        assert child.stdout
        line = child.stdout.readline()
        said = json.loads(line) if line.strip() else {}
        if "url" not in said:
            self.note("daemon", what="no start", said=said, status=child.wait(), asked=self.ending)
            return False
        self.token, self.port = said["token"], int(said["url"].rsplit(":", 1)[1])
        self.note("daemon", what="started")
        self.on_start()
        return True

    def end(self, how: signal.Signals) -> None:
        if (child := self.child) and child.poll() is None:
            self.ending = True
            self.note("daemon", what=how.name)
            child.send_signal(how)
            try:
                child.wait(60)
            except subprocess.TimeoutExpired:
                self.note("daemon", what="hung at its stop")
                child.kill()

    def keep_serving(self) -> None:
        """Acts as the service manager, and as the bot that keeps a feed open."""
        while self.wanted:
            if self.start() and self.child:
                while self.child.poll() is None:
                    if not self.feed or self.feed.closed:
                        guarded, sent = self.guarded and not self.w.stopping.is_set(), now()
                        query = (
                            f"after={self.sequence}&quiet=true"
                            + "&cancel_on_disconnect=true" * guarded
                        )
                        try:
                            after, self.feed = self.sequence, Socket(self, query)
                            self.note(
                                "feed",
                                what="opened",
                                feed=self.feed.number,
                                after=after,
                                guarded=guarded,
                                sent=sent,
                            )
                        except (Broken, OSError):
                            pass
                    time.sleep(0.5)
                self.port = None
                self.note("daemon", what="ended", status=self.child.returncode, asked=self.ending)
            time.sleep(random.choice((0.1, 0.5, 3, 7)))
