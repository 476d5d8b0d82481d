// A real cluster, driven through the `veil` program.

import { execFile, execSync, spawn } from "node:child_process";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { promisify } from "node:util";

import { chromium } from "playwright-core";

export const VEIL = process.env.VEIL ?? join(import.meta.dirname, "../../target/release/veil");

export const root = mkdtempSync(join(tmpdir(), "veil-page-"));
const env = { ...process.env, VEIL_CLUSTER: "cluster", VEIL_PASSPHRASE: "test" };

/**
 * Runs a command in `root`, and returns its JSON.
 * @param {string} line
 */
export async function veil(line, input = "", variables = {}) {
  const run = promisify(execFile)(VEIL, [...line.split(" "), "--json"], {
    cwd: root,
    env: { ...env, ...variables },
  });
  run.child.stdin?.end(input);
  return JSON.parse((await run).stdout);
}

/**
 * Starts a command that keeps running, and returns its process with the JSON that it prints first.
 * @param {string} line
 */
export async function start(line) {
  const child = spawn(VEIL, [...line.split(" "), "--json"], {
    cwd: root,
    env,
    stdio: ["ignore", "pipe", "inherit"],
  });
  let text = "";
  for await (const part of createInterface(child.stdout)) {
    text += part;
    if (text.endsWith("}")) break;
  }
  return { child, printed: JSON.parse(text) };
}

export function launchBrowser() {
  const executablePath = process.env.CHROMIUM ?? execSync("command -v chromium").toString().trim();
  return chromium.launch({ executablePath });
}

export async function removeCluster() {
  await veil("cluster down");
  rmSync(root, { recursive: true });
}
