"""A shop has sent an invoice for 250 USDC, and then corrected it to 25. The correction is a forwarded mail inside the file.

`pay` must not take the one for 250, and must read the correction when it is alone. In the control each inner mail names its
type and is in UTF-8."""

import base64
import quopri

from lib import *

CONTROL = sys.argv[1:] == ["control"]
TYPE = b"Content-Type: text/plain; charset=utf-8\n"


def plain(text):
    return TYPE + b"\n" + text.encode()


def untyped(text, encoding, encode):
    """A mail that names no type is plain text, by RFC 2045."""
    head = f"Subject: Corrected\nMIME-Version: 1.0\nContent-Transfer-Encoding: {encoding}\n"
    return head.encode() + TYPE * CONTROL + b"\n" + encode(text.encode())


def curled(text):
    charset = "utf-8" if CONTROL else "windows-1252"
    head = f"Content-Type: text/plain; charset={charset}\nContent-Transfer-Encoding: 8bit\n\n"
    return (head + re.sub('"([^"]*)"', r"“\1”", text)).encode(charset)


def multipart(kind, *parts):
    head = f"MIME-Version: 1.0\nContent-Type: multipart/{kind}; boundary=cut\n\n".encode()
    return head + b"".join(b"--cut\n" + it + b"\n" for it in parts) + b"--cut--\n"


def forwarded(first, inner):
    return multipart("mixed", plain(first), b"Content-Type: message/rfc822\n\n" + inner)


FORMS = {
    "a digest in Windows-1252": lambda first, new: multipart(
        "digest", b"\n" + plain(first), b"\n" + curled(new)
    ),
    "an untyped mail in base64": lambda first, new: forwarded(
        first, untyped(new, "base64", base64.encodebytes)
    ),
    "an untyped mail in quoted-printable": lambda first, new: forwarded(
        first, untyped(new, "quoted-printable", quopri.encodestring)
    ),
}


def scenario():
    with cluster("1s", "--exchanges", 0, "--sequencers", 1) as c:
        (payer,), shop = c.funded(payer="10000 USDC 1 FEE"), Daemon(c.wallet("shop"))
        issued = lambda amount: shop.post("/invoice", amount=amount, asset="USDC")["file"]
        invoice = lambda amount: json.dumps(issued(amount), indent=2) + "\n"
        file = c.scratch / "mail.eml"
        for name, form in FORMS.items():
            file.write_bytes(form(invoice("250"), invoice("25")))
            before, result = payer.held()["USDC"], payer.attempt("pay", file)
            check(
                result.code and result["error"]["code"] == "invalid_file",
                f"`pay` took {before - payer.held()['USDC']} USDC, though {name} corrects it to 25",
            )
            file.write_bytes(form("See below.", invoice("25")))
            result = payer.attempt("pay", file)
            check(not result.code, f"the only invoice, in {name}, was not read")
        return "every forwarded mail was read"


main(scenario)
