// The parts that several cards are made of.

import { byId, el } from "../shared/dom.js";

/** @param {string} id */
export const formById = (id) => /** @type {HTMLFormElement} */ (byId(id));

/**
 * @param {HTMLFormElement} form
 * @param {string} name
 */
export const field = (form, name) =>
  /** @type {HTMLInputElement} */ (form.elements.namedItem(name));

/**
 * @param {HTMLFormElement} form
 * @param {string} name
 */
export const valueOf = (form, name) => field(form, name).value.trim();

/** @param {string} id A group of radio buttons. */
export const choiceOf = (id) =>
  /** @type {HTMLInputElement} */ (byId(id).querySelector(":checked")).value;

/**
 * @param {string} selector
 * @param {ParentNode} within
 */
export const all = (selector, within = document) =>
  /** @type {HTMLElement[]} */ ([...within.querySelectorAll(selector)]);

/**
 * @param {HTMLFormElement} form
 * @param {() => unknown} act
 */
export function onSubmit(form, act) {
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    act();
  });
}

/**
 * Parts are drawn anew all the time, so a button has only a name. `onPress` gives it its meaning.
 * @param {string} action
 * @param {string} subject
 * @param {...(Node | string)} children
 */
export function button(action, subject, ...children) {
  const element = el("button.link", ...children);
  element.setAttribute("type", "button");
  Object.assign(element.dataset, { action, subject, key: `${action} ${subject}` });
  return element;
}

/**
 * Names a row after its button, so that `show` keeps both while other rows come and go.
 * @param {HTMLElement} row
 */
export function keyed(row) {
  row.dataset.holds = row.querySelector("button")?.dataset.key ?? "";
  return row;
}

/**
 * @param {string} action
 * @param {(subject: string) => unknown} act
 */
export function onPress(action, act) {
  document.addEventListener("click", ({ target }) => {
    const pressed = target instanceof Element ? target.closest("button") : null;
    if (pressed?.dataset.action === action) act(pressed.dataset.subject ?? "");
  });
}

/**
 * @param {string} name
 * @param {Node | string} value
 */
export const term = (name, value) => el("div", el("dt", name), el("dd", value));

/**
 * @param {string[]} headings
 * @param {(Node | string)[][]} rows
 */
export function table(headings, rows) {
  /** @param {(Node | string)[]} cells */
  function row(cells) {
    const row = el(
      "tr",
      ...cells.map((content, column) => {
        const cell = el("td", content);
        // A narrow screen has no row of headings.
        cell.dataset.heading = headings[column];
        return cell;
      }),
    );
    return keyed(row);
  }
  return el(
    "table",
    el("thead", el("tr", ...headings.map((text) => el("th", text)))),
    el("tbody", ...rows.map(row)),
  );
}
