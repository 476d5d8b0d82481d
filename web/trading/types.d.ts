// Short names for the types that `npm run types` generates from the wallet's OpenAPI document.

import type { components, paths } from "./openapi.js";
import type { Outcome } from "./outcomes.js";

type Schemas = components["schemas"];
type Json<T> = { content: { "application/json": T } };

export type Balance = Schemas["BalanceReport"];
export type Book = Schemas["BookReport"];
export type Failure = Schemas["FailureReport"];
export type Fill = Schemas["NumberedFill"];
export type Funds = Schemas["Funds"];
export type HistoryRow = Schemas["HistoryRow"];
export type Message = Schemas["Message"];
export type Order = Schemas["OrderRow"];
export type Prices = Schemas["PricesRow"];
export type Wallet = Schemas["WalletReport"];

type PathWith<Method extends "get" | "post"> = {
  [Path in keyof paths]: paths[Path][Method] extends object ? Path : never;
}[keyof paths];
type Result<Call> = Call extends { responses: { 200: Json<infer T> } } ? T : never;

export type GetPath = PathWith<"get">;
export type PostPath = PathWith<"post">;
export type Query<Path extends GetPath> = paths[Path]["get"]["parameters"]["query"];
export type Report<Path extends GetPath> = Result<paths[Path]["get"]>;
export type Done<Path extends PostPath> = Result<paths[Path]["post"]>;
export type Body<Path extends PostPath> = paths[Path]["post"] extends { requestBody: Json<infer T> }
  ? T
  : never;

/** A call that moves money, before it has its request id. */
export type Call = {
  [Path in PostPath]: { path: Path; body: Omit<Body<Path>, "request_id"> };
}[PostPath];
export type Answer = { [Path in PostPath]: { path: Path; done: Done<Path> } }[PostPath];

/** A call as it is saved, from before it is sent until its outcome is known. */
export interface Saved {
  id: string;
  /** The form or button that made it, which makes no other meanwhile. */
  source: string;
  title: string;
  call: Call;
  /** It is repeated without asking until this time. */
  repeatUntil: number;
  /** Why an attempt has left the outcome unknown. */
  doubt?: string;
}

/** What is kept of a call for a while, for the tabs that wait for its outcome. */
export interface Ended {
  id: string;
  outcome: Outcome;
  at: number;
}

/** How calls reach the wallet, which is a program on this machine or a worker in this browser. */
export interface Carrier {
  /** A call with a `body` is a POST. `time` is the answer's header `Veil-Time`. */
  request(
    target: string,
    options: { headers: Record<string, string>; body?: string; signal: AbortSignal },
  ): Promise<{ status: number; text: string; time?: string }>;
  /** Makes a reading of `part`, which may have to wait for those of other tabs. */
  inTurn<T>(part: string, read: () => Promise<T>): Promise<T>;
  openFeed(target: string, hear: (text: string) => void, onEnd: () => void): Feed;
}

export interface Feed {
  isOpen: boolean;
  close(): void;
}
