// A real cluster, driven through the `veil` program.

import { execFile } from "node:child_process";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { join } from "node:path";
import { promisify } from "node:util";

const VEIL = process.env.VEIL ?? join(import.meta.dirname, "../../../target/release/veil");

export const root = mkdtempSync(join(tmpdir(), "veil-page-"));

/**
 * Runs a command in `root`, and returns its JSON.
 * @param {string} line
 */
export async function veil(line) {
  const env = { ...process.env, VEIL_CLUSTER: "cluster", VEIL_PASSPHRASE: "test" };
  const run = promisify(execFile)(VEIL, [...line.split(" "), "--json"], { cwd: root, env });
  return JSON.parse((await run).stdout);
}

export async function removeCluster() {
  await veil("cluster down");
  rmSync(root, { recursive: true });
}
