"""A replica moves twice, and `rotate-key governor` comes during each move. Its old certificates must be revoked all the same."""

from fleet import *


def scenario():
    with fleet() as c:
        name = "sequencer-0"

        def move():
            veil("cluster", "replace", "--dir", c.dir, name, c.host())

        def finish_move():
            c.kill(name)
            shutil.rmtree(c.home(name))
            c.deploy(name)
            c.ready(name)

        def revocations():
            return c.log(name).count("revoked the certificate")

        move()
        early = c.operator("rotate-key", "governor", must=False)
        finish_move()
        until(lambda: revocations() or "if this lasts" in c.log(name), "word on the certificate")
        if not check(revocations(), "the new governor voided the move's revocation"):
            return None
        check(f"--without {name}" in early.message, f"the early rotation said {early.message}")

        move()
        c.operator("rotate-key", "governor", "--without", name)
        check(
            within(60, lambda: c.running[name].poll() is not None)
            and "certificate is revoked" in c.log(name),
            "the old machine that was left out runs on",
        )
        c.operator("rotate-key", "governor")
        return "both old certificates were revoked"


main(scenario)
