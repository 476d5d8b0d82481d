"""Drives the trading page in Chromium, with the Playwright of `web/node_modules`."""

from clients_common import *

DRIVER = """
const { chromium } = require("playwright-core");
(async () => {
  const browser = await chromium.launch({ executablePath: process.argv[1] });
  const context = await browser.newContext();
  context.setDefaultTimeout(90000);
  const page = await context.newPage();
  for await (const line of require("readline").createInterface(process.stdin)) {
    const step = eval(`async () => (${JSON.parse(line)})`);
    const said = await step().then((value) => ({ value }), (error) => ({ error: String(error) }));
    console.log(JSON.stringify(said));
  }
  await browser.close();
})();
"""


class App(Daemon):
    """`veil wallet app`."""

    def __init__(self, wallet, address="127.0.0.1:0", *options):
        self.child = wallet.spawn("app", "--listen", address, *options)
        text = b""
        while not text.rstrip().endswith(b"}"):
            if not (line := self.child.stdout.readline()):
                raise Broken("`wallet app` ended")
            text += line
        said = json.loads(text)
        self.url, self.token = said["url"], said["token"]
        self.port = int(said["api"].rsplit(":", 1)[1])


class Page:
    def __init__(self, url):
        self.child = subprocess.Popen(
            ["node", "-e", DRIVER, os.environ.get("CHROMIUM") or shutil.which("chromium")],
            cwd=HERE.parents[1] / "web",
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            text=True,
        )
        self(f"void await page.goto({url!r})")

    def __call__(self, expression):
        print(json.dumps(expression), file=self.child.stdin, flush=True)
        said = json.loads(self.child.stdout.readline())
        if "error" in said:
            raise Broken(said["error"])
        return said.get("value")

    def text(self, selector):
        return " ".join(self(f"page.innerText({selector!r})").split())

    def shows(self, selector, text):
        until(lambda: text in self.text(selector), f"{text!r} in {selector}", 90, 0.2)

    def fill(self, selector, text):
        self(f"page.fill({selector!r}, {text!r})")

    def click(self, selector):
        self(f"page.click({selector!r}, {{ force: true }})")

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.child.stdin.close()
        self.child.wait(90)
