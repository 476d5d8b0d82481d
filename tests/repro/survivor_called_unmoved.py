"""A member moved long ago. The other two machines are lost, and it restarts. `replace` of a lost one must work, or give true advice. In the control no member ever moved."""

from fleet import *


def scenario():
    with fleet() as c:
        c.ready(*c.running)
        name, home = "sequencer-0", c.home
        replace = lambda *it, **how: veil("cluster", "replace", "--dir", c.dir, *it, **how)
        if not CONTROL:
            c.kill(name), replace(name, c.host()), shutil.rmtree(home(name))
            c.deploy(name), c.ready(name)
            until(lambda: "revoked the certificate" in c.log(name), "revocation")
        c.kill(*c.named("sequencer")), c.start(name)
        until(lambda: c.http(name, "/health")[0] == 200, "a start")
        done = replace("sequencer-1", c.host(), must=False)
        say(done.code, done.message, c.http(name, "/ready"))
        check(
            not done.code,
            f"{name} runs with all its data, and `replace` says: {done.message}",
        )
        return "it worked"


main(scenario)
