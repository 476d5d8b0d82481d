"""Chooses requests at random, and sends them as a careful program would."""

import itertools
import random
import time
from collections.abc import Collection, Sequence
from decimal import Decimal
from typing import Any

import planted
from record import Event, is_settled
from traffic.devices import Device
from traffic.world import MARKETS, PAID, Phrase

# Any folder of the phrase recognizes these.
PORTABLE = (
    "order",
    "replace",
    "withdraw",
    "deposit",
    "faucet",
    "transfer",
    "offer",
    "accept",
    "pay",
)
COMMAND_ONLY = ("transfer", "exit")


class Trader:
    """One thread of requests on one device."""

    def __init__(self, device: Device, pause: float, only: Collection[str] = ()) -> None:
        self.d, self.w, self.p, self.pause = device, device.w, device.phrase, pause
        self.r = random.Random(f"{self.w.seed} {next(self.w.numbers)}")
        self.weights = {
            k: v for k, v in self.p.weights.items() if (k in only if only else k != "quote")
        }

    def run(self) -> Any:
        while not self.w.stopping.wait(self.r.expovariate(1 / self.pause)) and not self.d.retired:
            if self.d.port or not self.d.served or self.r.random() < 0.1:
                (step,) = self.r.choices(list(self.weights), list(self.weights.values()))
                getattr(self, step)()

    def chance(self, p: float) -> bool:
        return self.r.random() < p

    def op(self, kind: str, **terms: Any) -> Event:
        return {"kind": kind, "rid": f"r{next(self.w.numbers)}", "terms": terms}

    def via(self, d: Device, op: Event) -> str:
        if op["terms"].get("market") and op["kind"] == "cancel":
            return "api"
        return "command" if not d.port or op["kind"] in COMMAND_ONLY or self.chance(0.04) else "api"

    def twins(self) -> list[Device]:
        return [d for d in self.p.devices if d is not self.d and not d.retired]

    def send(self, op: Event) -> str:
        """Sends a request as a careful program would, which is sometimes interrupted or fails over."""
        d, r = self.d, self.r
        via, twins = self.via(d, op), self.twins() if op["kind"] in PORTABLE else []
        has_twin = bool(twins) and self.chance(0.1)
        if has_twin:
            twin = r.choice(twins)
            self.w.thread(twin.attempt, op, self.via(twin, op))
        quick = r.uniform(0.1, 0.7) if via == "command" else r.uniform(0.002, 0.05)
        cut_short = quick if self.chance(0.25 if via == "command" else 0.06) else None
        pause = (
            (quick, r.choice((2, 5, 12)))
            if via == "command" and not cut_short and self.chance(0.05)
            else None
        )
        is_new = via == "api" and not has_twin and self.chance(0.7)
        run = d.attempt(op, via, cut_short, pause, is_new=is_new)
        for _ in range(6):
            if (
                is_settled(run)
                or self.chance(0.6 if run["outcome"] == "failed" else 0.1)
                or self.w.stopping.is_set()
            ):
                break
            if twins and self.chance(0.25):
                d = r.choice(twins)
                via = self.via(d, op)
            time.sleep(r.choice((0, 0.2, 1.5)))
            run = d.attempt(op, via)
        outcome: str = run["outcome"]
        if is_settled(run):
            self.p.ops.append((op, d, via, outcome))
        return outcome

    def read(self, kind: str, **terms: Any) -> Event:
        op = {"kind": kind, "terms": terms}
        return self.d.attempt(op, self.via(self.d, op))

    def unique(self) -> str:
        return f"{self.r.randint(1, 9)}.{next(self.w.numbers):05d}{self.r.randint(1, 9)}"

    def price(self, side: str, low: float = -2, high: float = 30) -> str:
        away = self.r.uniform(low, high)
        return f"{2000 + (away if side == 'sell' else -away):.2f}"

    def size(self, most: float = 1.0) -> str:
        return f"{self.r.uniform(0.01, most):.4f}"

    def new_order(self) -> Event:
        r, side = self.r, self.r.choice(("buy", "sell"))
        t: Event = {"market": r.choice(MARKETS), "side": side, "amount": self.size()}
        style = r.choices(
            ("rest", "post", "cross", "ioc", "fok", "market", "stop", "far stop", "turned"),
            (25, 10, 10, 25, 7, 7, 5, 2, 4),
        )[0]
        if style in ("rest", "post"):
            t |= {"price": self.price(side)} | ({"post_only": True} if style == "post" else {})
        elif style == "market":
            t |= {"slippage": "0.3%", "amount": self.size(0.4)}
        elif style == "turned":
            price = 1 / float(self.price("buy" if side == "sell" else "sell", -30, 0))
            t |= {
                "market": "USDC/" + t["market"][:3],
                "amount": str(r.randint(20, 600)),
                "price": f"{price:.8f}",
                "ioc": True,
            }
        else:
            t["price"] = self.price(side, -30, 0)
            if style in ("ioc", "fok"):
                t |= {style: True, "amount": self.size(0.4 if style == "ioc" else 1.5)}
            elif style != "cross":
                t["stop"] = (
                    self.price(side, -20, -2) if style == "stop" else self.price(side, -600, -500)
                )
                t |= dict.fromkeys(r.choice(("", "", "ioc", "fok")).split(), True)
        if "stop" in t or not (t.keys() & {"ioc", "fok", "slippage"}):
            t |= {"expires": f"{r.choice((2, 5, 12, 40))}s"} if self.chance(0.4) else {}
        if style in ("rest", "post", "cross") and self.chance(0.3):
            t["show"] = "0.01"
        t |= {"fills": r.randint(1, 3)} if self.chance(0.15) else {}
        t |= {"exchange": r.choice(self.w.exchanges)} if self.chance(0.15) else {}
        return self.op("order", **t)

    def known_order(self, forget: float) -> tuple[str | None, Any]:
        if ids := list(self.p.orders)[-25:]:
            id = self.r.choice(ids)
            return id, (self.p.orders.pop if self.chance(forget) else self.p.orders.get)(
                id, (0, "buy")
            )[1]
        return None, None

    def new_replace(self) -> Event | None:
        id, side = self.known_order(0.8)
        price, amount = {"price": self.price(side, -10, 25)}, {"amount": self.size()}
        terms = self.r.choice((price, price, amount, price | amount))
        return self.op("replace", id=id, **terms) if id else None

    def new_cancel(self) -> Event | None:
        id, _ = self.known_order(0.8)
        terms = {"hard": True} if self.chance(0.1) else {}
        return self.op("cancel", id=id, **terms) if id else None

    def order(self) -> None:
        self.send(self.new_order())

    def unnamed_order(self) -> None:
        """A command that makes its request id up signs before it has heard what other folders did."""
        op = self.new_order() | {"unnamed": True}
        for _ in range(3):
            if self.d.attempt(op, "command")["outcome"] != "unknown":
                break

    def lone_order(self) -> None:
        """A wallet's only order, if it is brief, rests on a note that has the other funds too."""
        side = self.r.choice(("buy", "sell"))
        terms = {"market": self.r.choice(MARKETS), "side": side, "amount": self.size(0.3)}
        self.send(self.op("order", **terms, price=self.price(side, 0, 4), expires="2s"))
        if self.chance(0.6):
            self.r.choice((self.replace, self.withdraw, self.offer, self.accept, self.pay))()
        time.sleep(2)

    def greet(self) -> None:
        """Meets a daemon that has just started, and may not have ended its first round."""
        for step in [self.order, self.order, *[self.quote] * self.d.quoting]:
            if not self.w.stopping.is_set():
                self.w.thread(step)

    def trade_deposit(self) -> None:
        """Each device takes with a deposit that nothing has moved, while one may withdraw from it."""
        asset, amount = self.r.choice(("ETH", "BTC")), f"0.1{self.unique()[2:]}"
        funds = [{"amount": amount, "asset": asset}, {"amount": "1", "asset": "FEE"}]
        self.send(self.op("deposit", funds=funds, wait=True))
        for d in [self.d, *self.twins()]:
            price = self.price("sell", -30, 10)
            terms = {"market": f"{asset}/USDC", "side": "sell", "amount": "0.09", "price": price}
            self.w.thread(Trader(d, 1).send, self.op("order", **terms, ioc=True))
        if self.chance(0.3):
            self.send(self.op("withdraw", amount=f"0.0{self.unique()[2:]}", asset=asset))

    def replace(self) -> None:
        if op := self.new_replace():
            self.send(op)

    def cancel(self) -> None:
        if op := self.new_cancel():
            self.send(op)

    def race(self) -> None:
        """Two devices change one order at once."""
        id, side = self.known_order(1)
        for d in [self.r.choice(self.twins() or [self.d]), self.d] if id else []:
            op = self.r.choice(
                (self.op("cancel", id=id), self.op("replace", id=id, price=self.price(side)))
            )
            self.w.thread(Trader(d, 1).send, op)

    def batch(self) -> None:
        makers = self.r.choices(
            (self.new_order, self.new_replace, self.new_cancel), (3, 1, 1), k=self.r.randint(2, 8)
        )
        if self.d.port and (ops := [op for make in makers if (op := make())]):
            for _ in range(1 + self.chance(0.3)):
                self.d.batch(ops)

    def sweep(self) -> None:
        options = [{}, {}, {"hard": True}] + [{"market": self.r.choice(MARKETS)}] * 2 * bool(
            self.d.port
        )
        self.send(self.op("cancel", all=True, **self.r.choice(options)))

    def timer(self) -> None:
        settings: list[list[str | None]] = [["3s"], ["4s", "4s", None], ["5s", None]]
        for after in self.r.choice(settings) if self.d.port else []:
            self.d.attempt({"kind": "timer", "terms": {"after": after}}, "api")
            time.sleep(1)

    def quote(self) -> None:
        r = self.r
        change: Event = {"set": [], "cancel": []}
        if self.chance(0.02):
            terms = r.choice(({}, {"market": r.choice(MARKETS)}))
            self.d.attempt({"kind": "unquote", "terms": terms}, "api")
            return
        for market, side in r.sample(
            list(itertools.product(MARKETS, ("buy", "sell"))), r.randint(1, 3)
        ):
            name = f"{market[:3]}-{side}"
            if self.chance(0.1):
                change["cancel"].append(name)
                continue
            it: Event = {
                "name": name,
                "market": market,
                "side": side,
                "amount": self.size(0.5),
                "price": self.price(side, 0, 12),
            }
            it |= {"limit": "1990" if side == "sell" else "2010"} if self.chance(0.8) else {}
            it |= {"expires": "4s"} if self.chance(0.2) else {}
            it |= {"fills": 1} if self.chance(0.7 if "expires" in it else 0.05) else {}
            it |= {"show": "0.01"} if self.chance(0.85 if side == "sell" else 0.05) else {}
            change["set"].append(it)
        op = self.op("quote", **change)
        if self.d.attempt(op, "api")["outcome"] == "done" and self.chance(0.1):
            self.p.ops.append((op, self.d, "api", "done"))

    def funds(self, assets: Sequence[str] = (*PAID, "USDC", "USDC")) -> dict[str, str]:
        return {"amount": self.unique(), "asset": self.r.choice(assets)}

    def account(self) -> str:
        return self.r.choice([p for p in self.w.phrases.values() if p is not self.p]).account

    def withdraw(self) -> None:
        terms = self.funds() | ({"to": self.account()} if self.chance(0.3) else {})
        self.send(
            self.op(
                "withdraw", **terms | ({"amount": "all", "asset": "P7"} if self.chance(0.1) else {})
            )
        )

    def transfer(self) -> None:
        self.send(self.op("transfer", **self.funds(), to=self.account()))

    def deposit(self) -> None:
        self.send(
            self.op(
                "deposit", funds=[self.funds()], **({"wait": True} if self.chance(0.15) else {})
            )
        )

    def faucet(self) -> None:
        self.send(self.op("faucet", funds=[self.funds()]))

    def offer(self) -> None:
        give, get = (self.funds([it]) for it in self.r.sample([*PAID, "USDC", "ETH"], 2))
        if give["asset"] == "ETH":
            give["amount"] = "0" + give["amount"][1:]
        if give["asset"] == "P1":
            give["amount"] = self.r.choice(planted.AMOUNTS)
        self.send(self.op("offer", give=give, get=get, expires=self.r.choice(("6s", "30s", "10m"))))

    def invoice(self) -> None:
        # Two folders that issue invoices are a known issue.
        if self.d is self.p.devices[0]:
            self.send(self.op("invoice", **self.funds(), expires=self.r.choice(("20s", "10m"))))

    def take(self, kind: str, board: list[tuple[str, Phrase]], own: bool = False) -> None:
        if found := [it for it in board if (it[1] is self.p) == own][-3:]:
            it = self.r.choice(found)
            if self.send(self.op(kind, of=it[0])) != "unknown" and self.chance(0.6) and it in board:
                board.remove(it)

    def accept(self) -> None:
        self.take("accept", self.w.offers)

    def pay(self) -> None:
        self.take("pay", self.w.invoices)

    def revoke(self) -> None:
        self.take("revoke", self.r.choice((self.w.offers, self.w.invoices)), own=True)

    def revoke_all(self) -> None:
        self.send(self.op("revoke", **self.r.choice(({}, {"all": True}))))

    def exit(self) -> None:
        self.send(self.op("exit", **self.r.choice(({}, {"force": True}))))
        funds = [
            {"amount": str(n) + self.unique(), "asset": a}
            for n, a in ((900, "USDC"), (1, "ETH"), (1, "BTC"))
        ]
        self.send(self.op("deposit", funds=[*funds, {"amount": "3", "asset": "FEE"}], wait=True))

    def repeat(self) -> None:
        if not self.p.ops:
            return
        op, d, via, outcome = self.r.choice(self.p.ops[-self.r.choice((5, 50, 5000)) :])
        is_portable = op["kind"] in ("order", "replace") or (
            op["kind"] in PORTABLE and outcome == "done"
        )
        if is_portable and d is not self.d:
            d, via = self.d, self.via(self.d, op)
        if (
            op["kind"] in ("order", "withdraw", "transfer")
            and op["terms"]["amount"] != "all"
            and self.chance(0.15)
        ):
            op = op | {
                "altered": True,
                "terms": op["terms"] | {"amount": str(Decimal(op["terms"]["amount"]) + 1)},
            }
        if not d.retired:
            d.attempt(op, via)

    def look(self) -> None:
        kind = self.r.choice(
            (
                "balance",
                "balance",
                "orders",
                "orders",
                "one order",
                "book",
                "history",
                "fills",
                "quotes",
            )
        )
        if kind == "one order":
            if id := self.known_order(0)[0]:
                self.read(kind, id=id)
        elif kind == "book":
            self.read(kind, market=self.r.choice(MARKETS))
        elif kind in ("balance", "orders"):
            got = self.read(kind).get("answer", {})
            if kind == "orders" and got.get("up_to_date"):
                self.p.orders = {
                    it["id"]: (it["market"], it["side"])
                    for it in got["orders"]
                    if it["id"] in self.p.orders
                }
        elif self.d.port:
            terms = {"history": {"last": 20}, "fills": {"after": max(0, self.d.sequence - 2)}}.get(
                kind, {}
            )
            self.d.attempt({"kind": kind, "terms": terms}, "api")
