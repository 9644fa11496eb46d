// @ts-check
// The Muster tab: the totals for each place, each person's row, and the roll call.

import { declare } from "./declare.js";
import { badge, button, byId, element, setText, showList, showRows } from "./dom.js";
import { lockOff } from "./forms.js";
import { complaint, read } from "./node.js";
import { propose } from "./propose.js";
import { isShown, offerTab, openTab } from "./tabs.js";
import { LEASE_MS, moment, msSince, now, view } from "./view.js";
import { ago, clock, count, someOf } from "./words.js";

/** @typedef {import("./outcome.js").Answer} Answer */
/** @typedef {{ kind: string, name: string | null }} Place */

const PEOPLE_SHOWN = 200;
const PLACES_SHOWN = 120;
/** As many as one signature covers. */
const TICKED_MAX = 100;
/** A first count reads the end of the order from the node's disk. */
const ANSWER_MS_MAX = 60_000;
const SOURCES = /** @type {Record<string, string>} */ ({ dispatch: "Crew dispatched", lock_on: "Lock on", lock_off: "Lock off" });

const find = /** @type {HTMLInputElement} */ (byId("muster-find"));
const show = (/** @type {string} */ id, /** @type {unknown} */ isWanted) => void (/** @type {HTMLElement} */ (byId(id)).hidden = !isWanted);
const register = () => /** @type {Answer} */ (view).register;

/** @type {Answer | null} */
let muster = null;
let [answered, problem, place] = [moment(), "", ""];
/** @type {Answer[]} */
let rollCalls = [];
/** @type {Set<string>} The people whom the next sighting will name. */
const ticked = new Set();
let draw = () => {};
/** Of several reads under way, only the last is shown. */
let turns = 0;

const filter = () => ({ limit: PEOPLE_SHOWN, ...(find.value.trim() && { find: find.value.trim() }), ...(place && { place }) });

const keyOf = (/** @type {Answer} */ it) => it.place.name ?? it.place.kind;

/**
 * A tick from before a roll call began must not be signed as an answer to it.
 * @param {Answer[]} open
 */
function noteRollCalls(open) {
  if (open.some(({ id }) => !rollCalls.some((it) => it.id === id))) ticked.clear();
  rollCalls = open;
}

/** @returns {Promise<void>} */
export async function refreshMuster() {
  if (!register()) return;
  if (!isShown("muster")) return void noteRollCalls((await read("roll-calls")).roll_calls);
  const turn = ++turns;
  try {
    const answer = await read("muster", filter(), ANSWER_MS_MAX);
    if (turn !== turns) return;
    // Its tile has gone, so nothing would show that the list is narrowed.
    if (place && !answer.places.some((/** @type {Answer} */ it) => keyOf(it) === place)) {
      place = "";
      return await refreshMuster();
    }
    noteRollCalls(answer.roll_calls);
    [muster, answered, problem] = [answer, moment(), ""];
  } catch (error) {
    problem = complaint(error);
    throw error;
  }
}

const refreshNow = () => void refreshMuster().then(draw, console.info);

/** @param {() => void} redraw */
export function startMuster(redraw) {
  draw = redraw;
  // A search looks everywhere.
  find.oninput = () => {
    place = "";
    refreshNow();
  };
  const on = (/** @type {string} */ id, /** @type {() => void} */ work) => void (/** @type {HTMLElement} */ (byId(id)).onclick = work);
  on("roll-call", () => openTab("muster"));
  on("muster-everyone", () => {
    place = find.value = "";
    refreshNow();
  });
  on("muster-seen", () => sight([...ticked]));
  on("muster-all", () => {
    const wasEmpty = ticked.size === 0;
    ticked.clear();
    if (wasEmpty) for (const { person } of muster?.people.slice(0, TICKED_MAX) ?? []) ticked.add(person);
    draw();
  });
  on("start-roll-call", () => {
    const again = rollCalls.length > 0;
    declare({
      title: again ? "Start the roll call again, from nobody?" : "Start a roll call?",
      fields: [{ name: "reason", label: "Reason (optional)", optional: true }],
      path: "roll-calls",
      body: ({ reason }) => ({ reason: reason || undefined, again }),
      saved: refreshNow,
    });
  });
  on("end-roll-call", () => declare({
    title: "End the roll call?",
    fields: [
      ...(rollCalls.length > 1 ? [{ name: "only", label: "Which", optional: true, options: [["", "All of them"], ...rollCalls.map((it) => [it.id, startOf(it)])] }] : []),
      ...(muster?.unaccounted ? [{ name: "anyway", label: "End it, though people are unaccounted for", type: "checkbox" }] : []),
    ],
    path: "roll-calls/end",
    body: ({ anyway, only }) => ({ anyway, only: only || undefined }),
    saved: refreshNow,
  }));
}

/**
 * Opens the form for a sighting of these people.
 * @param {string[]} people
 */
export function sight(people) {
  const { members, status } = /** @type {Answer} */ (view);
  const names = (/** @type {Answer[]} */ rows) => rows.map(({ name }) => name);
  const [vessels, platforms] = [true, false].map((wanted) => names(members.filter((/** @type {Answer} */ it) => it.vessel === wanted)));
  const places = new Set([status.name, "ashore", ...vessels, ...names(register().turbines), ...platforms]);
  declare({
    title: `Where do you see ${someOf(people)}?`,
    fields: [{ name: "place", label: "Place", options: [...[...places].map((it) => [it, it]), ["unknown", "I do not know: take back a mistake"]] }],
    path: "transfers",
    body: ({ place: to }) => ({ people, to }),
    saved() {
      ticked.clear();
      refreshNow();
    },
  });
}

/** @param {Place} place */
const nameOf = ({ kind, name }) => (kind === "left_turbine" ? `Left ${name}` : name ?? (kind === "ashore" ? "Ashore" : "Unknown"));

/** @param {Answer} rollCall */
const startOf = ({ by, node, started, reason }) => `${by} at ${node}, ${clock(started, now())}${reason ? `: ${reason}` : ""}`;

/** @param {Answer} muster */
function remarksOn({ roll_calls: open, total }) {
  const counts = open.map((/** @type {Answer} */ it) => `${startOf(it)}, has accounted for ${total - it.unaccounted}`);
  const reopened = open.filter((/** @type {Answer} */ it) => it.reopened);
  return [
    open.length > 1 && `Each roll call keeps its own count. That of ${counts.join(". That of ")}. A sighting that is signed now answers them all.`,
    ...reopened.map((/** @type {Answer} */ it) => `The end of the roll call of ${startOf(it)} no longer counts, since its signer's key or role has changed. End it again.`),
  ];
}

/** @param {{ current: boolean }} trusted */
export function showMuster(trusted) {
  offerTab("muster", Boolean(register()) && {});
  show("roll-call", rollCalls.length > 0);
  setText("roll-call", `Roll call. Started by ${rollCalls.map(startOf).join(", and by ")}`);
  if (!isShown("muster")) return;

  const isCurrent = trusted.current && muster?.current && msSince(answered) <= 2 * LEASE_MS;
  showList(byId("muster-total"), muster ? [{ ...headline(muster), isCurrent }] : [], (/** @type {Answer} */ { kind, words }) =>
    element(`strong.${isCurrent ? kind : kind || "warning"}`, isCurrent ? words : `Last known: ${words}`));
  showRows("muster-doubts", [
    problem,
    !muster && !problem && "Counting…",
    muster && !isCurrent && "This view is not current. Anyone may have moved since.",
    muster?.unheard.length > 0 && `Sightings made at ${someOf(muster?.unheard)} may be missing.`,
    ...(muster ? remarksOn(muster) : []),
  ]);
  show("end-roll-call", rollCalls.length > 0);
  setText("start-roll-call", rollCalls.length > 0 ? "Start again…" : "Start a roll call…");
  setText("muster-seen", ticked.size > 0 ? `I see these ${ticked.size}…` : "I see these…");
  // Nobody sees the first hundred of a whole fleet.
  show("muster-all", ticked.size > 0 || place || find.value.trim());
  show("muster-everyone", place || find.value.trim());
  setText("muster-everyone", place ? `Only ${place}. Show everyone` : "Show everyone");
  setText("muster-all", ticked.size > 0 ? "Untick all" : "Tick all");
  /** @type {HTMLButtonElement} */ (byId("muster-seen")).disabled = ticked.size === 0;
  if (muster) showLists(muster);
}

/** @param {Answer} muster */
function headline({ total, unaccounted, places }) {
  if (unaccounted > 0) return { kind: "danger", words: `${unaccounted} of ${total} unaccounted for` };
  if (unaccounted === 0) return { kind: "", words: `All ${total} accounted for` };
  const at = (/** @type {string[]} */ ...kinds) =>
    places.reduce((/** @type {number} */ sum, /** @type {Answer} */ it) => sum + (kinds.includes(it.place.kind) ? it.people : 0), 0);
  const offshore = at("turbine", "left_turbine", "vessel", "platform");
  return { kind: "", words: `${offshore} offshore, ${at("ashore")} ashore, ${at("unknown")} unknown` };
}

/** @param {Answer} muster */
function showLists({ places, people, more, unheard }) {
  // Vessels and the shore gather people from everywhere, so no long list of turbines may push them off the screen.
  const rank = (/** @type {Answer} */ it) => Number(!it.place.kind.includes("turbine")) * 2 + Number(it.unaccounted > 0);
  const ranked = places.toSorted((/** @type {Answer} */ a, /** @type {Answer} */ b) => rank(b) - rank(a));
  showRows("muster-places", [
    ...ranked.slice(0, PLACES_SHOWN).map((/** @type {Answer} */ it) =>
      ({ ...it, key: keyOf(it), isChosen: keyOf(it) === place, isUnheard: unheard.includes(it.place.name) })),
    places.length > PLACES_SHOWN && `${count(places.length - PLACES_SHOWN, "more place")}. Type a name to find its people.`,
  ], placeTile);
  const unlisted = [...ticked].filter((name) => !people.some((/** @type {Answer} */ it) => it.person === name));
  showRows("muster-people", [
    ...people.map((/** @type {Answer} */ it) => ({ ...it, age: it.source && ago(now() - Date.parse(it.source.time)), isTicked: ticked.has(it.person) })),
    more > 0 && `${more} more. Choose a place, or type a name or a crew.`,
    people.length === 0 && `Nobody${place && ` at ${place}`} matches.`,
    unlisted.length > 0 && `Also ticked: ${unlisted.join(", ")}.`,
  ], personRow);
}

/** @param {Answer} count */
function placeTile({ place: where, key, people, unaccounted, locks, isChosen, isUnheard }) {
  const choose = () => {
    place = isChosen ? "" : key;
    refreshNow();
  };
  return element("li", element(`button.place.${unaccounted > 0 ? "missing" : ""}`, { type: "button", ariaPressed: isChosen, onclick: choose },
    element("span", nameOf(where)),
    element("strong", people),
    unaccounted > 0 && element("small.problem", `${unaccounted} unaccounted`),
    locks > 0 && element("small", `${count(locks, "lock")} on`),
    isUnheard && element("small", "not heard")));
}

/** @param {Answer} evidence */
const sourceOf = ({ kind, by, node }) => SOURCES[kind] ?? `${by} at ${node}`;

/** @param {Answer} row */
function personRow({ person, full_name, crew, place: where, source, disagrees, accounted, accounted_only_in: onlyIn, locks, age: howOld, isTicked }) {
  const tick = (/** @type {Event} */ { target }) => {
    const box = /** @type {HTMLInputElement} */ (target);
    box.checked &&= ticked.size < TICKED_MAX;
    if (box.checked) ticked.add(person);
    else ticked.delete(person);
    draw();
  };
  const doubt = (/** @type {Answer} */ it) =>
    badge("warning", it.kind === "sighting" ? `${sourceOf(it)} says ${nameOf(it.place)}${it.may_be_later ? ", perhaps later" : ""}` : `${it.kind === "dispatch" ? "Crew also sent to" : "Lock still on"} ${it.place.name}`);
  return element("li.person",
    element("label.name",
      element("input.operator", { type: "checkbox", checked: isTicked, onchange: tick, value: person }),
      element("strong", full_name), element("small", person)),
    element("span.crew", crew && `Crew ${crew}`),
    element("strong.where", nameOf(where)),
    element("small.source", source ? `${sourceOf(source)}, ${howOld}${source.may_be_later ? " or later" : ""}` : "No record"),
    element("span.marks",
      accounted === false && badge("danger", onlyIn ? `Unaccounted, except in ${count(onlyIn.length, "roll call")}` : "Unaccounted"),
      source?.key_ended && badge("warning", "Signed with a key that has ended"),
      accounted === true && badge("final", "Accounted for"),
      ...disagrees.map(doubt),
      ...locks.flatMap((/** @type {Answer} */ lock) => lockOffMarks(person, lock))));
}

/** @type {(person: string, lock: Answer) => (HTMLElement | false)[]} */
function lockOffMarks(person, { id, turbine, lock_off: tried }) {
  if (!tried) return [];
  if (tried.state === "pending") return [badge("pending", `Lock-off of ${turbine} pending`)];
  const again = button("Ask again…", `Ask again for the lock-off of ${person}`, () => propose({ ...lockOff({ turbine }, { id, person }), isAskedAgain: true }));
  return [badge("refused", `Lock-off of ${turbine} ${tried.state === "expired" ? "expired" : "out of time"}`), element("span.operator", again)];
}
