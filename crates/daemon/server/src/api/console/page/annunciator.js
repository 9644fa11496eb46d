// @ts-check
// The Alarms tab, and what calls someone to it: the horn, the page's title and the tab's count.
//
// It shows what the node last listed. So the horn goes on if the page loses its node.

import { riskOf } from "./alarms.js";
import { declare } from "./declare.js";
import { badge, button, byId, element, legible, showRows } from "./dom.js";
import { isBlocked, sound, startHorn } from "./horn.js";
import { isShown, offerTab } from "./tabs.js";
import { now, view } from "./view.js";
import { clock } from "./words.js";

/** @typedef {import("./outcome.js").Answer} Answer */

const ROWS_SHOWN = 200;

/** @type {Set<string>} The occurrences that someone at this screen has silenced. A new one sounds again, and so does a further name. */
let silenced = new Set();

const occurrence = (/** @type {Answer} */ { id, raised_at: at, people, crews }) => JSON.stringify([id, at, people, crews]);
const raised = () => /** @type {Answer[]} */ (view.raised);
const unacknowledged = () => raised().filter((it) => it.needs_acknowledgement).sort(gravestFirst);
const control = (/** @type {string} */ id) => /** @type {HTMLElement} */ (byId(id));

/** @type {(one: Answer, other: Answer) => number} */
function gravestFirst(one, other) {
  const rank = (/** @type {any} */ it) =>
    (it.needs_acknowledgement ? 0 : 4) + (it.ended_at && !it.needs_acknowledgement ? 2 : 0) + (riskOf(it).kind === "danger" ? 0 : 1);
  return rank(one) - rank(other) || other.raised_at.localeCompare(one.raised_at);
}

/** @param {() => void} draw */
export function startAnnunciator(draw) {
  startHorn();
  control("silence").onclick = () => {
    silenced = new Set(unacknowledged().map(occurrence));
    draw();
  };
}

/** Call it after `showAlarms`, whose title it adds to. */
export function showAnnunciator() {
  const waiting = unacknowledged();
  const isSounding = waiting.some((it) => !silenced.has(occurrence(it)));
  sound(isSounding);
  control("silence").hidden = !isSounding || isBlocked();
  control("allow-sound").hidden = !isBlocked();
  offerTab("alarms", { count: waiting.length || undefined, kind: "danger" });
  if (waiting.length > 0) {
    const [first] = /** @type {any[]} */ (waiting);
    document.title = legible(`(${waiting.length}) ALARM ${first.turbine}: ${riskOf(first).mark} · ${document.title}`);
  }
  if (isShown("alarms")) showTab();
}

function showTab() {
  const all = [...raised()].sort(gravestFirst);
  const more = all.length > ROWS_SHOWN && `${all.length - ROWS_SHOWN} more. The command “tidewatch alarms” lists all that are open.`;
  const rows = all.slice(0, ROWS_SHOWN).map((it) => ({ ...it, maySign: Boolean(view.register) }));
  showRows("raised", [all.length === 0 && "This node has raised no alarm.", ...rows, more], row);
}

/** @param {any} alarm */
function row(alarm) {
  const { id, turbine, summary, detail, raised_at: raisedAt, ended_at: endedAt, acknowledged, maySign } = alarm;
  const { kind, mark } = riskOf(alarm);
  const story = [
    `Raised ${clock(raisedAt, now())}`,
    endedAt && `ended ${clock(endedAt, now())}`,
    acknowledged && `acknowledged by ${acknowledged.by} ${clock(acknowledged.at, now())}`,
  ];
  const acknowledge = () => declare({ title: `Acknowledge the alarm on ${turbine}`, path: `alarms/${id}/acknowledgement` });
  return element("li.raised",
    endedAt ? badge("normal", "Ended") : badge(kind, mark),
    element("div.what", element("strong", summary), !endedAt && element("span", detail), element("small", `${story.filter(Boolean).join(", ")} · ${id}`)),
    alarm.needs_acknowledgement && maySign
      && element("span.buttons.operator", button("Acknowledge…", `Acknowledge the alarm on ${turbine}`, acknowledge)));
}
