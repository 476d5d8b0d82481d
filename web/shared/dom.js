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
 * Leaves an unchanged part alone, which keeps a selection and spares screen readers a repeat.
 * Otherwise the focus moves to the new element with the same `data-key`, or else to the part.
 * @param {string} id
 * @param {Node[]} children
 */
export function show(id, children) {
  const old = byId(id).childNodes;
  const same =
    old.length === children.length &&
    children.every((child, at) => child.isEqualNode(old[at] ?? null));
  if (same) return;
  const [part, focused] = [byId(id), document.activeElement];
  const key = focused instanceof HTMLElement && part.contains(focused) && focused.dataset.key;
  part.replaceChildren(...children);
  if (!key) return;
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
