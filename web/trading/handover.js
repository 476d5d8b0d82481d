// Brings a call's outcome to the tabs that wait for it, as any tab may finish the call.

import { endOf, isUnstored, openCalls } from "./durable.js";
import { tell } from "./outcomes.js";
import { storageName } from "./sealed.js";

/** @import { Outcome } from "./outcomes.js" */

/** How the keys of the calls that this tab waits for start, in its own storage. */
let prefix = "";
void storageName.then((name) => (prefix = `awaited ${name} `));

/** @param {string} id */
export const awaitEnd = (id) => sessionStorage.setItem(prefix + id, "");

/** @param {string} id */
export const ignoreEnd = (id) => sessionStorage.removeItem(prefix + id);

/**
 * A call that simply vanished would look like one that was not made.
 * @param {string} title
 * @returns {Outcome}
 */
export const endedElsewhere = (title) => ({
  tone: "warn",
  title,
  lines: ["Another tab has dealt with this. Look there, or at your orders and history."],
});

/** Tells of the awaited calls that have ended. */
export function collect() {
  const open = openCalls();
  for (const { id, doubt } of open) if (doubt) awaitEnd(id);
  for (const key of Object.keys(sessionStorage).filter((it) => it.startsWith(prefix))) {
    const id = key.slice(prefix.length);
    if (isUnstored(id) || open.some((it) => it.id === id)) continue;
    tell(id, endOf(id)?.outcome ?? endedElsewhere("An earlier action"));
    ignoreEnd(id);
  }
}
