"""A real Prometheus with deploy/alerts.yml. `prometheus` must be on the PATH, or named by PROMETHEUS."""

from fleet import *

DEPLOY = HERE.parent.parent / "deploy"
SECONDS = {"s": 1, "m": 60, "h": 3600, "d": 86400}


def hastened(text, pace):
    """Divides every duration of a query or a rule by `pace`."""
    shorten = lambda it: f"{int(it[1]) * SECONDS[it[2]] * 1000 // pace}ms"
    return re.sub(r"(?:(?<=[\[:])|(?<=for: ))(\d+)([smhd])\b", shorten, text)


class Prometheus:
    def __init__(self, c, pace=1):
        """Time passes `pace` times as quickly for its scrapes and its rules."""
        rules, interval = c.scratch / "alerts.yml", f"{5000 // pace}ms"
        rules.write_text(hastened((DEPLOY / "alerts.yml").read_text(), pace))
        self.address, config = free_address(), c.scratch / "prometheus.yml"
        sources = [
            {"url": node["monitor"] + "targets", "refresh_interval": "5s"}
            for node in c.nodes("gateway")
        ]
        settings = {
            "global": {"scrape_interval": interval, "evaluation_interval": interval},
            "rule_files": [str(rules)],
            "scrape_configs": [{"job_name": "veil", "http_sd_configs": sources}],
        }
        config.write_text(json.dumps(settings))
        line = [os.environ.get("PROMETHEUS", "prometheus"), f"--config.file={config}"]
        line += [f"--storage.tsdb.path={c.scratch}/tsdb", f"--web.listen-address={self.address}"]
        with open(c.scratch / "prometheus.log", "w") as log:
            c.children.append(subprocess.Popen(line, stdout=log, stderr=log))
        scraped = lambda: self.get("query?query=veil_ready").get("result", [])
        until(lambda: len(scraped()) == len(c.running), "scrape of every node", 60, 1)

    def get(self, path):
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            return json.load(opener.open(f"http://{self.address}/api/v1/{path}", timeout=5))["data"]
        except OSError:
            return {}

    def firing(self, severity):
        alerts = self.get("alerts")["alerts"]
        wanted = lambda it: it["state"] == "firing" and it["labels"]["severity"] == severity
        return {
            it["labels"]["alertname"]: it["annotations"]["summary"] for it in filter(wanted, alerts)
        }
