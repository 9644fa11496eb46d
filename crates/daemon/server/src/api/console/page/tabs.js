// @ts-check
// The page's tabs. Each is a `section.tab` of index.html, and has a button only while a panel offers it.
//
// The state, the alarms and what became of a request lie above the tabs, so no tab hides them.

import { byId, element, showList } from "./dom.js";

/** @typedef {{ count?: number, kind?: "danger" | "warning" }} Mark What a tab's button says of its content. */

const sections = /** @type {HTMLElement[]} */ ([...document.querySelectorAll("section.tab")]);
const nameOf = (/** @type {HTMLElement} */ { id }) => id.replace("tab-", "");

/** @type {Map<string, Mark>} */
const offered = new Map([["work", {}]]);
/** It outlasts a reload. Until it is offered, Work is shown. */
let chosen = sessionStorage.getItem("tab") ?? "work";
let onChange = () => {};

const shown = () => (offered.has(chosen) ? chosen : "work");

/** A panel that is out of sight need not be read or drawn. */
export const isShown = (/** @type {string} */ name) => shown() === name;

/** @param {() => void} draw */
export const onTabChange = (draw) => void (onChange = draw);

/**
 * @param {string} name
 * @param {Mark | false} mark False takes the tab away.
 */
export function offerTab(name, mark = {}) {
  if (mark) offered.set(name, mark);
  else offered.delete(name);
}

/** @param {string} name */
export function openTab(name) {
  sessionStorage.setItem("tab", (chosen = name));
  showTabs();
  onChange();
}

const bar = /** @type {HTMLElement} */ (byId("tabs"));

export function showTabs() {
  const tabs = sections.filter((it) => offered.has(nameOf(it)));
  showList(bar, tabs.map((it) => ({ name: nameOf(it), label: it.ariaLabel, ...offered.get(nameOf(it)) })), tabButton);
  for (const section of sections) section.hidden = !isShown(nameOf(section));
  for (const button of bar.children) button.ariaCurrent = button.id === `to-${shown()}` ? "page" : null;
}

/** @param {Mark & { name: string, label: string }} tab */
function tabButton({ name, label, count, kind }) {
  const properties = { id: `to-${name}`, type: "button", onclick: () => openTab(name) };
  return element("button", properties, label, count && element(`span.count.${kind ?? ""}`, count));
}
