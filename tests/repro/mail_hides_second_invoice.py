"""A shop has sent an invoice for 250 USDC, and then corrected it to 25. Mail programs save that in several forms, each of which shows both.

`pay` must not take the one for 250. In the control both are the one for 25, and each form must be read."""

import html
from email.message import EmailMessage

from field_busy import *


def mail(plain, page=None, **options):
    message = EmailMessage()
    message["Subject"] = "Your invoice"
    message.set_content(plain, **options)
    if page:
        message.add_alternative(page, subtype="html", cte="base64")
    return message


def pre(text):
    return f"<pre>{html.escape(text)}</pre>"


def mailbox(*mails):
    return b"".join(b"From shop Mon Jan  4 09:00:00 2027\n" + bytes(it) + b"\n" for it in mails)


def attached_as_text(old, new):
    message = mail(old)
    message.add_attachment(bytes(mail(new, cte="base64")).decode(), filename="correction.eml")
    return bytes(message)


FORMS = {
    "a thread": lambda old, new: mailbox(mail(old, pre(old)), mail(new, pre(new))),
    "a thread in base64": lambda old, new: mailbox(mail(old), mail(new, cte="base64")),
    "a mail in UTF-16": lambda old, new: str(mail(old, pre(new), cte="8bit")).encode("utf-16"),
    "a mail that is attached as text": attached_as_text,
    "HTML that leaves its head open": lambda old, new: bytes(
        mail(old, f"<html><head><title>Invoice</title><body>{pre(new)}")
    ),
    "HTML for Outlook": lambda old, new: bytes(mail(old, f"<!--[if mso]>{pre(new)}<![endif]-->")),
    "HTML with a bare <": lambda old, new: bytes(
        mail(old, f"<pre>Due in < 7 days:\n{html.escape(new)}</pre>")
    ),
}


def scenario():
    with cluster("1s", "--exchanges", 0, "--sequencers", 1) as c:
        (payer,), shop = c.funded(payer="10000 USDC 1 FEE"), Daemon(c.wallet("shop"))
        issued = lambda amount: shop.post("/invoice", amount=amount, asset="USDC")["file"]
        invoice = lambda amount: json.dumps(issued(amount), indent=2) + "\n"
        for name, form in FORMS.items():
            new = invoice("25")
            (file := c.scratch / "mail").write_bytes(form(new if CONTROL else invoice("250"), new))
            result = payer.attempt("pay", file)
            if CONTROL:
                check(not result.code, f"{name} was not read: {result.message}")
            else:
                is_turned_down = result.code and result["error"]["code"] == "invalid_file"
                check(is_turned_down, f"`pay` of {name} was {result['outcome']}")
        paid = 10000 - payer.held()["USDC"]
        check(paid == 25 * len(FORMS) * CONTROL, f"{paid} USDC was paid")
        return f"{paid} USDC was paid"


main(scenario)
