// The wallet for browsers on a site with HTTPS, and a browser whose profile outlasts it.

import { execFileSync, execSync } from "node:child_process";
import { X509Certificate, createHash } from "node:crypto";
import { once } from "node:events";
import { existsSync, readFileSync, readdirSync, writeFileSync } from "node:fs";
import { createServer } from "node:https";
import { dirname, extname, join } from "node:path";

import { chromium } from "playwright-core";

import { VEIL, root, veil } from "./cluster.js";

export const BUNDLE = process.env.VEIL_BROWSER_WALLET ?? join(dirname(VEIL), "browser-wallet");
export const isFirefox = process.env.BROWSER_KIND === "firefox";
export const DOWNLOADS = join(root, "downloads");
export const PASSPHRASE = "test";

/** @type {Record<string, string>} */
export const TYPES = {
  ".css": "text/css",
  ".html": "text/html",
  ".js": "text/javascript",
  ".svg": "image/svg+xml",
  ".wasm": "application/wasm",
};

if (!existsSync(BUNDLE)) throw new Error(`${BUNDLE} is missing; run scripts/browser-wallet`);

const request =
  "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -keyout - -subj /CN=test";
const names = ["-addext", "subjectAltName=IP:127.0.0.1"];
const pem = execFileSync("openssl", [...request.split(" "), ...names], { stdio: "pipe" });

/** Does what docs/browser-hosting.md tells an operator and a host to do, with no headers of the host's. */
export async function host() {
  /** @type {{ nodes: { name: string, role: string, url: string }[] }} */
  const { nodes } = await veil("cluster status");
  const having = (/** @type {string[]} */ ...roles) =>
    nodes.filter(({ role }) => roles.includes(role));
  for (const { name } of having("ledger", "gateway", "exchange"))
    writeFileSync(join(root, "cluster/keys", name, "browsers.pem"), pem);
  const site = { url: "", nodes: having("ledger", "gateway").map(({ url }) => url) };
  const server = createServer({ key: pem, cert: pem }, ({ url = "" }, response) => {
    const name = new URL(url, site.url).pathname.slice("/site/".length) || "index.html";
    if (name === "nodes.txt") return void response.end(site.nodes.join("\n"));
    if (!existsSync(join(BUNDLE, name))) return void response.writeHead(404).end();
    response.setHeader("content-type", TYPES[extname(name)] ?? "text/plain");
    response.end(readFileSync(join(BUNDLE, name)));
  });
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  const { port } = /** @type {import("node:net").AddressInfo} */ (server.address());
  return Object.assign(site, { url: `https://127.0.0.1:${port}/site/` });
}

/** Later releases of Playwright send a command that Debian's Firefox does not have. */
const FIREFOX_DRIVER = "playwright-for-firefox";

/** @param {string} name The profile's. */
export async function openProfile(name) {
  const profile = join(root, name);
  const program = isFirefox ? "firefox-esr" : "chromium";
  const executablePath = execSync(`command -v ${program}`).toString().trim();
  const key = new X509Certificate(pem).publicKey.export({ type: "spki", format: "der" });
  const trusted = createHash("sha256").update(key).digest("base64");
  /** @type {import("playwright-core")} */
  const { firefox } = await import(isFirefox ? FIREFOX_DRIVER : "playwright-core");
  const context = await (isFirefox
    ? firefox.launchPersistentContext(profile, {
        executablePath,
        downloadsPath: DOWNLOADS,
        channel: "moz-firefox",
        ignoreHTTPSErrors: true,
      })
    : chromium.launchPersistentContext(profile, {
        executablePath,
        downloadsPath: DOWNLOADS,
        args: [`--ignore-certificate-errors-spki-list=${trusted}`],
      }));
  context.setDefaultTimeout(Number(process.env.PATIENCE_MS ?? 120_000));
  const children = readdirSync("/proc/self/task").flatMap((task) =>
    readFileSync(`/proc/self/task/${task}/children`, "utf8").split(" ").filter(Boolean),
  );
  const leader = children.find((pid) =>
    readFileSync(`/proc/${pid}/cmdline`, "utf8").includes(profile),
  );
  /** Reaches every process of the browser. @param {NodeJS.Signals} signal */
  const signal = (signal) => process.kill(-Number(leader), signal);
  return { context, signal };
}

/**
 * @param {import("playwright-core").Page} page It shows the first page of a browser with no wallet.
 * @param {string} secret
 */
export async function restore(page, secret) {
  await page.locator("#gate [data-turns=restore]:visible").click();
  await page.locator("#restore [name=secret]").fill(secret);
  for (const name of ["passphrase", "again"])
    await page.locator(`#restore [name=${name}]`).fill(PASSPHRASE);
  if (await page.locator("#replaces").isVisible()) await page.locator("#replaces input").check();
  await page.locator("#restore button:not([type])").click();
}

/** @param {import("playwright-core").Page} page */
export async function unlock(page, passphrase = PASSPHRASE) {
  await page.locator("#unlock input").fill(passphrase);
  await page.locator("#unlock input").press("Enter");
}

/**
 * Calls the API of the wallet that any tab of the browser has open.
 * @param {import("playwright-core").Page} page
 * @param {string} target
 * @param {{ body?: string, headers?: Record<string, string> }} [options]
 * @returns {Promise<{ status: number, text: string, time?: string }>}
 */
export const callIn = (page, target, { body, headers = {} } = {}) =>
  page.evaluate(
    async ({ target, body, headers }) => {
      const { Line } = await import(new URL("browser/line.js", location.href).href);
      const line = new Line("other");
      return line.request(target, { body, headers }).finally(() => line.close());
    },
    { target, body, headers },
  );
