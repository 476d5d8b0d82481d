// Building and formatting. Strings only ever become text nodes, so no data can become markup.

/**
 * @param {string} selector A tag and its classes, as in `span.chip.final`.
 * @param {...(Node | string)} children
 */
export function el(selector, ...children) {
  const [tag = "", ...classes] = selector.split(".");
  const element = document.createElement(tag);
  element.classList.add(...classes);
  element.append(...children);
  return element;
}

/** @param {string} id */
export function byId(id) {
  const element = document.getElementById(id);
  if (!element) throw new Error(`the page has no #${id}`);
  return element;
}

/**
 * Whether `old` is the same as `fresh`, or has a button in it and differs only within.
 * @param {Node} old
 * @param {Node} fresh
 */
function mayStay(old, fresh) {
  const hasButton = old instanceof Element && old.matches("button, :has(button)");
  return hasButton ? old.cloneNode().isEqualNode(fresh.cloneNode()) : old.isEqualNode(fresh);
}

/**
 * @param {Node} parent
 * @param {Node[]} children
 */
function update(parent, children) {
  const spare = [...parent.childNodes];
  const wanted = children.map((child) => {
    const old = spare.find((old) => mayStay(old, child));
    if (!old) return child;
    spare.splice(spare.indexOf(old), 1);
    if (!old.isEqualNode(child)) update(old, [...child.childNodes]);
    return old;
  });
  for (const old of spare) old.remove();
  for (const [at, node] of wanted.entries()) {
    const present = parent.childNodes[at] ?? null;
    if (present !== node) parent.insertBefore(node, present);
  }
}

/**
 * Leaves what is unchanged in its place. A button that was replaced between press and release would
 * lose the click. If the focused element does go, the focus moves to the new one with the same
 * `data-key`, or else to the part.
 * @param {string} id
 * @param {Node[]} children
 */
export function show(id, children) {
  const [part, focused] = [byId(id), document.activeElement];
  const key = focused instanceof HTMLElement && part.contains(focused) && focused.dataset.key;
  update(part, children);
  if (!key || document.activeElement === focused) return;
  const successor = part.querySelector(`[data-key="${CSS.escape(key)}"]`);
  (successor instanceof HTMLElement ? successor : part).focus({ preventScroll: true });
}

/**
 * Colours the first `fraction` of an element's background.
 * @param {HTMLElement} element
 * @param {number} fraction
 */
export function fill(element, fraction) {
  element.style.setProperty("--fill", `${Math.min(fraction, 1) * 100}%`);
  return element;
}

/** @param {string} text */
export const note = (text) => el("p.note", text);

/** @param {number} value */
export const count = (value) => Math.round(value).toLocaleString("en-US");

/**
 * @param {number} value
 * @param {string} one
 */
export const counted = (value, one, many = `${one}s`) =>
  `${count(value)} ${value === 1 ? one : many}`;

/** @param {number} ms */
export function duration(ms) {
  const seconds = Math.round(ms / 1000);
  const minutes = Math.floor(seconds / 60);
  if (seconds < 120) return `${seconds} s`;
  if (minutes >= 120) return `${Math.floor(minutes / 60)} h`;
  return seconds % 60 ? `${minutes} min ${seconds % 60} s` : `${minutes} min`;
}

/** @param {number} bytes */
export const size = (bytes) =>
  bytes < 1e6 ? `${count(bytes / 1e3)} kB` : `${(bytes / 1e6).toFixed(1)} MB`;
