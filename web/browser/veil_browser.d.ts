// The exports of `crates/browser`, where each is explained. `scripts/browser-wallet` makes the module.

export default function load(): Promise<unknown>;
export function turn(): number;
export function deliver(socket: number, bytes?: Uint8Array): void;
export function hasWallet(): boolean;
export function fileNames(): string[];
export function readFile(name: string): Uint8Array<ArrayBuffer>;
export function newPhrase(): string;
export function showPhrase(id: number, passphrase: string): void;
export function showViewKey(id: number, passphrase: string): void;
export function unlock(id: number, nodes: string, passphrase: string): void;
export function create(
  id: number,
  nodes: string,
  passphrase: string,
  secret: string,
  replaces: boolean,
): void;
export function awaitFailure(id: number): void;
export function call(
  id: number,
  ageMs: number,
  headers: string[],
  target: string,
  body: string | undefined,
): void;
export function openFeed(id: number, target: string): void;
export function closeFeed(id: number): void;
