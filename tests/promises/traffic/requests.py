"""How a request is made as a command, and as a call to a daemon."""

import json
from pathlib import Path

from record import Event


def words_of(op: Event, files: Path, device: str) -> list[object]:
    t, kind = op["terms"], op["kind"]

    def flags(*names: str) -> list[str]:
        return [
            w
            for n in names
            if t.get(n)
            for w in ["--" + n.replace("_", "-"), *([] if t[n] is True else [t[n]])]
        ]

    def pair(it: Event) -> list[str]:
        return [it["amount"], it["asset"]]

    out = ["--out", files / f"{op.get('rid')}.{device}.out"]
    match kind:
        case "order":
            options = [
                "price",
                "slippage",
                "ioc",
                "fok",
                "stop",
                "post_only",
                "expires",
                "fills",
                "exchange",
                "show",
            ]
            return [t["side"], t["amount"], t["market"], *flags(*options)]
        case "replace":
            return [kind, t["id"], *flags("price", "amount")]
        case "cancel":
            return [kind, *([t["id"]] if "id" in t else []), *flags("all", "hard")]
        case "withdraw" | "transfer":
            return [kind, *pair(t), *flags("to", "wait")]
        case "deposit" | "faucet":
            return [kind, *(w for it in t["funds"] for w in pair(it)), *flags("wait")]
        case "offer":
            return [
                kind,
                "--give",
                *pair(t["give"]),
                "--get",
                *pair(t["get"]),
                *flags("expires"),
                *out,
            ]
        case "invoice":
            return [kind, *pair(t), *flags("expires"), *out]
        case "accept" | "pay" | "revoke":
            return [kind, *([files / t["of"]] if "of" in t else []), *flags("all")]
        case "exit":
            return [kind, *flags("wait", "force")]
        case "orders":
            return [kind, *flags("all")]
        case "one order":
            return ["orders", t["id"]]
        case "book":
            return [kind, t["market"], *flags("exchange")]
        case "history":
            return [kind, "--all"]
    return [kind]


def call_of(op: Event, files: Path) -> tuple[str, str, Event | None]:
    t, kind = dict(op["terms"]), op["kind"]
    query = (
        "?" + "&".join(f"{k}={str(v).lower() if v is True else v}" for k, v in t.items())
        if t
        else ""
    )
    if kind in ("balance", "orders", "book", "history", "fills", "quotes"):
        return "GET", f"/{kind}{query}", None
    if kind == "one order":
        return "GET", f"/orders/{t['id']}", None
    if kind == "unquote":
        return "DELETE", f"/quotes{query}", None
    if kind == "timer":
        return "POST", "/cancel-after", t
    if "of" in t:
        t["file"] = json.loads((files / t.pop("of")).read_text())
    path = {"order": "/orders", "quote": "/quotes"}.get(kind, f"/{kind}")
    return "POST", path, t | {"request_id": op["rid"]}
