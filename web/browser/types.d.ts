// The messages between the tabs and the worker.

import type { Line } from "./line.js";

/** What only the tab that has started the worker may ask. */
export type Opening =
  | { verb: "look" | "newPhrase" | "awaitFailure" }
  | { verb: "unlock"; nodes: string; passphrase: string }
  | { verb: "create"; nodes: string; passphrase: string; secret: string; replaces: boolean }
  | { verb: "showPhrase" | "showViewKey"; passphrase: string }
  | { verb: "export" };

/** What any tab may ask. */
export type Trading =
  | { verb: "call"; sentAt: number; target: string; headers: string[]; body?: string }
  | { verb: "openFeed"; target: string }
  | { verb: "closeFeed"; feed: number };

export type Question = (Opening | Trading) & { tab: string; id: number };

/** One without a status is a message of a call that goes on. */
export interface Reply {
  id: number;
  text: string;
  status?: number;
  time?: string;
  file?: Blob;
}

/** What this browser has: no wallet, a locked one, one that cannot be read, or one in another tab. */
export type Finding = { has: "none" | "locked" | "elsewhere" } | { has: "damaged"; cause: string };

/** `life` is the lock that another tab's worker holds until it ends. */
export interface Opened {
  line: Line;
  life?: string;
}

/** TypeScript declares this only for a project that is all workers. */
export interface Store {
  getSize(): number;
  read(bytes: Uint8Array, options: { at: number }): number;
  write(bytes: Uint8Array, options: { at: number }): number;
  truncate(size: number): void;
  flush(): void;
  close(): void;
}
