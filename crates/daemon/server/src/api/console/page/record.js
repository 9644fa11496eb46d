// Searching the whole order by turbine, crew, person and time.

import { byId, setText, showRows } from "./dom.js";
import { complaint, download, read, readText } from "./node.js";
import { entry, worded } from "./order.js";
import { now, trust } from "./view.js";
import { clock, count } from "./words.js";

const FOUND_ENOUGH = 200;
/** The node may read the whole order from its disk. */
const ANSWER_MS_MAX = 120_000;

/** The search in hand, so that an earlier one stops. */
let asked = null;

export function openRecord() {
  byId("record-filter").onsubmit = (event) => {
    event.preventDefault();
    search().catch(complain);
  };
  byId("record-csv").onclick = () => save().catch(complain);
  // So what is shown, what is downloaded and what the fields say never differ.
  byId("record-filter").oninput = clear;
  byId("record-close").onclick = () => byId("record").close();
  byId("record").onclose = () => (asked = null);
  clear();
  byId("record").showModal();
}

function clear() {
  asked = null;
  setText("record-note", "");
  showRows("found", [], entry);
}

async function save() {
  const wasCurrent = trust().current;
  const text = await readText("order.csv", filter(), ANSWER_MS_MAX);
  download(wasCurrent && trust().current ? "order.csv" : "order-INCOMPLETE-node-not-current.csv", text);
}

function filter() {
  const given = [...byId("record-filter").elements].filter(({ name, value }) => name && value.trim());
  return Object.fromEntries(given.map(({ name, type, value }) =>
    [name, type === "datetime-local" ? new Date(`${value}Z`).toISOString() : value.trim()]));
}

async function search() {
  const [query, found, wasCurrent] = [(asked = filter()), [], trust().current];
  setText("record-note", "Searching…");
  showRows("found", [], entry);
  let after = 0;
  while (after != null && found.length < FOUND_ENOUGH) {
    const { entries, next } = await read("order", { ...query, after }, ANSWER_MS_MAX);
    if (asked !== query) return;
    found.push(...entries);
    after = next;
  }
  showRows("found", found.map(worded), entry);
  const rest = after == null ? `in all that this node had at ${clock(now(), 0)}.` : "so far. Narrow the search, or download it whole.";
  const doubt = wasCurrent && trust().current ? "" : " This node is NOT current, so later decisions may be missing.";
  setText("record-note", `${count(found.length, "decision")} ${rest}${doubt}`);
}

function complain(error) {
  setText("record-note", complaint(error));
}
