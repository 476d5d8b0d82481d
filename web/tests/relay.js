// Lets the tests of the trading page run against the wallet inside a browser.
//
// Those tests hold up, drop and change HTTP calls. So this serves the page as `veil wallet app` does,
// and relays each call to another browser, which has the wallet open.

import { once } from "node:events";
import { existsSync, readFileSync } from "node:fs";
import { createServer } from "node:http";
import { extname, join } from "node:path";
import { text } from "node:stream/consumers";

import { TYPES, callIn, host, openProfile, restore } from "./site.js";

/**
 * @param {import("playwright-core").BrowserContext} context Its pages get their feeds from the wallet.
 * @param {string} phrase
 */
export async function relay(context, phrase) {
  const { context: holder, signal } = await openProfile("holder");
  const tab = await holder.newPage();
  await tab.goto((await host()).url);
  await restore(tab, phrase);
  await tab.locator("#desk").waitFor();

  /** @type {import("playwright-core").WebSocketRoute[]} */
  const feeds = [];
  await tab.exposeFunction("pass", (/** @type {number} */ feed, /** @type {string=} */ message) =>
    message ? feeds[feed]?.send(message) : feeds[feed]?.close().catch(() => {}),
  );
  await context.routeWebSocket(/\/feed/, async (socket) => {
    const { pathname, search } = new URL(socket.url());
    const feed = { number: feeds.push(socket) - 1, target: pathname + search };
    await tab.evaluate(async ({ number, target }) => {
      const { Line } = await import(new URL("browser/line.js", location.href).href);
      const pass = Reflect.get(window, "pass").bind(null, number);
      new Line("other").openFeed(target, pass, pass);
    }, feed);
  });

  const server = createServer(async (request, response) => {
    const { url = "/", headers, method } = request;
    const name = url.replace(/\?.*/, "").replace(/^\/$/, "/index.html");
    const path = join(import.meta.dirname, name.startsWith("/shared/") ? ".." : "../trading", name);
    if (extname(name) && existsSync(path))
      return response.setHeader("content-type", TYPES[extname(name)] ?? "").end(readFileSync(path));
    const body = method === "POST" ? await text(request) : undefined;
    const own = Object.entries(headers).filter(([name]) => name.startsWith("veil-"));
    const passed = Object.fromEntries(own.map(([name, value]) => [name, String(value)]));
    const answer = await callIn(tab, url, { body, headers: passed }).catch(() => undefined);
    if (!answer) return response.destroy();
    return response.writeHead(answer.status, { "veil-time": answer.time ?? "" }).end(answer.text);
  });
  await once(server.listen(0, "127.0.0.1").unref(), "listening");
  const { port } = /** @type {import("node:net").AddressInfo} */ (server.address());
  const api = `http://127.0.0.1:${port}`;
  const child = /** @type {import("node:child_process").ChildProcess} */ ({ kill: signal });
  return { child, printed: { api, url: `${api}/#token=none` } };
}
