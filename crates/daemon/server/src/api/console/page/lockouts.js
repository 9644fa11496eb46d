// Live lockouts and their crews, and the answer to "what about this turbine?"

import { howOld, riskOf } from "./alarms.js";
import { badge, button, byId, element, legible, setText, showList, showRows } from "./dom.js";
import * as forms from "./forms.js";
import { showMap } from "./map.js";
import { read } from "./node.js";
import { openPermit } from "./permit.js";
import { propose } from "./propose.js";
import { doubtedHere, reportOn, reportsRead } from "./reports.js";
import { unconfirmedReports } from "./requests.js";
import { partsWith, registeredGroups, unlockedPart } from "./stops.js";
import { LEASE_MS, moment, msSince, now, trust, view } from "./view.js";
import { showWhereabouts } from "./whereabouts.js";
import { clock, count, isLike, provenBy } from "./words.js";

/** Only lockouts with no people, no alarm and no word against them are ever left out. */
const LOCKOUTS_SHOWN = 100;
/** A phone's card has room for the buttons of people's locks. A table's row leaves those to *More*. */
const PHONE = matchMedia("(max-width: 40rem)");

/** T9 comes before T10. */
const byName = new Intl.Collator("en", { numeric: true }).compare;

/** A name that was typed in order to lock it out hides no other turbine. */
let actedOn = null;
export const showAllBeside = (name) => void (actedOn = name?.toUpperCase());

/** All that the table was last drawn from. The page is drawn far more often than any of this changes. */
let drawnFrom = [];

export function showLockouts(trusted) {
  const { current } = trusted;
  const { lockouts, barred = [] } = view.ledger;
  const asked = byId("turbine").value.trim().toUpperCase();
  setText("lockouts-note", `${current ? count(lockouts.length, "turbine") : "last known"} · view ${howOld(trusted)}`);
  const sources = [view.ledger, view.register, current, asked, actedOn, PHONE.matches, reportsRead(), String(unconfirmedReports())];
  if (sources.every((it, at) => it === drawnFrom[at])) return;
  drawnFrom = sources;

  const [sought, standingOf] = [search(asked), standings(current)];
  const alarms = Map.groupBy(view.alarms, ({ turbine }) => turbine);
  const all = [
    ...lockouts.map((lockout) => ({
      ...lockout,
      ...standingOf(lockout),
      isGroupInUse: Boolean(lockout.group) && partsWith(lockout).some((it) => it.dispatch || it.locks.length > 0),
      risks: [...new Set(alarms.get(lockout.turbine)?.map(riskOf))],
      isPersonal: view.register !== null,
      isOnAPhone: PHONE.matches,
    })),
    ...barred.map((bar) => ({ ...bar, current, locks: [], risks: [], state: { state: "not_isolated" } })),
  ];
  const matches = new Set(all.filter((it) => it.turbine.toUpperCase().includes(asked) || sought.names(it.turbine) || sought.isOn(it) || sought.isPartOf(it)));
  // The parts of a group stay together, where its most urgent part belongs.
  const groups = new Map([...Map.groupBy(all, ({ group }) => group)].map(([name, parts]) => [name, Math.max(...parts.map(urgency))]));
  const rank = (it) => (it.group ? groups.get(it.group) : urgency(it));
  const listed = (asked === actedOn ? all : [...matches])
    .toSorted((one, other) => matches.has(other) - matches.has(one) || rank(other) - rank(one)
      || byName(one.group ?? "", other.group ?? "") || byName(one.turbine, other.turbine));
  const shown = Math.max(LOCKOUTS_SHOWN, listed.findLastIndex(rank) + 1);
  const [hidden, others] = [listed.length - shown, all.length - listed.length];

  showList(byId("verdict"), asked ? [verdict(asked, sought, current)] : [], (said) => badge(...said));
  showRows("lockouts", [
    ...listed.slice(0, shown),
    hidden > 0 && `${hidden} more. Type a turbine's name to find it.`,
    others > 0 && `${count(others, "other lockout")}. Empty the field above to see all.`,
    current && lockouts.length === 0 && "No turbine is locked out.",
    !current && "There may be lockouts that are not shown here.",
  ], (it) => (it.id ? row(it) : barredRow(it)));
  const looks = new Map(all.map((it) => [it.turbine, ["locked", "danger", "occupied", "occupied", "danger"][urgency(it)]]));
  showMap(view.register?.turbines ?? [], { looks, current, sought: sought.turbine });
}

/** Gives all that decides whether a lockout may be boarded, for its row and for a technician's card. */
export function standings(current) {
  const { safe_to_board, isolation_states: states = {}, obstacles = {} } = view.ledger;
  const [safe, registered] = [new Set(current ? safe_to_board : []), registeredGroups()];
  return (lockout) => {
    const [{ turbine, holds, dispatch }, doubted] = [lockout, doubtedHere(lockout)];
    const [state, obstacle, report, unlocked] = [states[turbine], obstacles[turbine], reportOn(lockout), unlockedPart(lockout, registered)];
    return { current, isSafe: safe.has(turbine) && !doubted, holds, dispatch, state, obstacle, doubted, report, unlocked };
  };
}

/** Red alarms come first, then other alarms, then people, and then turbines that are not isolated. */
function urgency({ dispatch, locks, holds = [], risks, state }) {
  if (risks.length > 0) return risks.some(({ kind }) => kind === "danger") ? 4 : 3;
  if (dispatch || locks.length > 0 || holds.length > 0) return 2;
  return state?.state === "not_isolated" ? 1 : 0;
}

let lastSearch = null;

/** What a name that was typed could mean. Comparing names is slow, so each is compared once. */
function search(asked) {
  const { register } = view;
  if (lastSearch?.asked === asked && lastSearch.register === register) return lastSearch;
  const compared = new Map();
  const names = (name) => Boolean(asked && name) && (compared.get(name) ?? compared.set(name, isLike(name, asked)).get(name));
  // By their name, their full name or whole words of that.
  const people = register?.people.filter(({ name, full_name }) => names(name) || (asked && ` ${full_name.toUpperCase()} `.includes(` ${asked} `))) ?? [];
  const meant = new Set([...people, ...register?.people.filter(({ crew }) => names(crew)) ?? []].map(({ name }) => name));
  const theirCrews = new Set(people.map(({ crew }) => crew).filter(Boolean));
  /** Whether it names a crew or a person that is recorded there: sent, with a lock on, or held for. */
  const isOn = ({ dispatch, locks, holds = [] }) =>
    [dispatch, ...holds].some((it) => names(it?.crew) || theirCrews.has(it?.crew))
    || [...locks.map(({ person }) => person), ...holds.filter(({ kind }) => kind === "lock").map(({ owner }) => owner)]
      .some((name) => names(name) || meant.has(name));
  const turbine = register?.turbines.find(({ name }) => names(name))?.name;
  const isCrew = register?.crews.some(({ name }) => names(name));
  const isPartOf = ({ group, reference }) => names(group) || (Boolean(asked) && reference?.toUpperCase() === asked);
  const group = [...registeredGroups().keys()].find(names);
  return (lastSearch = { asked, register, names, isOn, isPartOf, group, turbine, isCrew, isPerson: people.length > 0 });
}

/** With no register the fleet takes any name for a turbine's, so a slip would bar nothing and still be final. */
export function doubtAbout(name) {
  const [{ names, isOn }, { lockouts }] = [search(name.toUpperCase()), view.ledger];
  if (view.register || lockouts.some(({ turbine }) => names(turbine))) return "";
  const place = lockouts.find(isOn)?.turbine;
  return place ? `${name} is a CREW, on ${place}. Give the turbine's name instead. `
    : `No lockout has the name ${name}. Check it: under a wrong name this warns nobody. `;
}

/** Only a current view may say that a turbine has no lockout. */
function verdict(asked, sought, current) {
  const { lockouts, barred = [] } = view.ledger;
  const isAsked = ({ turbine }) => turbine?.toUpperCase() === asked;
  const isPending = view.pending.some(({ kind, turbine, turbines = [turbine] }) => kind.startsWith("lockout") && turbines.some(sought.names));
  if (!current) {
    if (lockouts.some(isAsked)) return ["danger", "Unknown: last known to be locked out"];
    return ["danger", `Unknown: this view is old${isPending ? ". Lockout pending, not in force" : ""}`];
  }
  if (lockouts.some(isAsked)) return ["final", "Locked out"];
  const like = lockouts.find(({ turbine }) => sought.names(turbine));
  if (like) return ["warning", `Did you mean ${like.turbine}? It is locked out`];
  const bar = barred.find(({ turbine }) => sought.names(turbine));
  if (bar) return ["danger", `${bar.turbine} has no lockout, and was said to be NOT isolated`];
  if (isPending) return ["pending", "Lockout pending, not in force"];
  const places = lockouts.filter(sought.isOn).map(({ turbine }) => turbine);
  if (places.length > 0) return ["warning", `${asked} ${sought.isPerson ? "has a lock or a crew" : "is"} on ${places.join(", ")}`];
  if (!view.register || sought.turbine) return ["normal", `No lockout under the name ${asked}`];
  const parts = lockouts.filter(sought.isPartOf).length;
  if (parts > 0) return ["final", `${count(parts, "turbine")} locked out under ${asked}`];
  if (sought.group) return ["normal", `${sought.group} is a group, and is not locked out as one`];
  if (sought.isPerson || sought.isCrew) return ["normal", `${asked} is not recorded on any turbine`];
  return ["warning", "Not in the register"];
}

/** One line, unless something is amiss. A cell that is too narrow grows downwards. Only the holder and the reason are cut short. */
function row(lockout) {
  const { turbine, holder, reason, reference, group, since, dispatch, locks, holds = [], current, state, risks } = lockout;
  const noCrew = current && holds.length === 0 ? "No crew" : "Crew unknown";
  const isBoarded = dispatch || locks.length > 0 || lockout.doubted || lockout.unlocked || state?.state === "not_isolated";
  return element("li.lockout",
    element("strong.turbine", turbine, group && element("small.group", ` ${group}`)),
    element("span.marks",
      !current && badge("warning", "Last known"),
      isBoarded ? boarding(lockout) : current && badge("normal", "Locked out"),
      current && state?.plant_heard === false && Object.assign(badge("warning", "NO PLANT IS HEARD"), { title: state.detail }),
      current && state?.warning && Object.assign(badge("warning", "MAY BE RUNNING"), { title: state.detail }),
      ...risks.map(({ kind, mark }) => badge(kind, mark))),
    element("span.crew", dispatch ? element("span", `Crew ${dispatch.crew} dispatched`) : noCrew),
    element("span.locks", locks.length > 0 && `Locks on: ${locks.map(({ person }) => person).join(", ")}`),
    element("small.held", { title: legible(facts(lockout)) }, `held by ${holder}`, dispatch ? `, due ${minute(dispatch.due)}` : ` since ${minute(since)}`, reference && ` · ${reference}`, reason && element("q", reason)),
    element("span.buttons", ...(lockout.isPersonal ? personalActions(lockout) : tokenActions(lockout)), lifting(lockout)),
    ...notes(lockout).map((note) => element("small.note", note)));
}

const minute = (time) => clock(time, now()).replace(/:\d\d UTC$/, " UTC");

function notes({ holds = [], current, state, obstacle, group, isSafe, dispatch, locks, report, unlocked, proved_dead: provedDead, reported_by: reporter }) {
  const isAwaited = dispatch || group || locks.length > 0 || state?.why !== "no_word";
  return [
    holds.length > 0 && `Held since a refounding for ${holds.map(heldFor).join(", ")}`,
    current && state?.state === "unknown" && isAwaited && `${state.detail}${state.since ? ` Unknown since ${clock(state.since, now())}.` : ""}`,
    state?.state === "not_isolated" && (report?.sentence ?? (!reporter && state.detail)),
    unlocked?.detail ?? (current && obstacle?.part && !obstacle.stop && state?.state === "isolated" && obstacle.detail),
    provedDead && provenBy(provedDead),
    reporter && reporter.split(" ")[0] !== report?.speaker && (provedDead && (isSafe || state?.state === "isolated")
      ? `Before that proving, ${reporter} said that it was not isolated.` : `${reporter} said that ${group ? "a part of its group" : "it"} is NOT isolated`),
  ].filter(Boolean);
}

/** It has no lockout, and the next one will be barred. */
function barredRow({ turbine, reported_by: reporter, current }) {
  return element("li.lockout",
    element("strong.turbine", turbine),
    element("span.marks", !current && badge("warning", "Last known"), badge("danger", "Do NOT board: not isolated")),
    element("small.barred", `No lockout. ${reporter} said that it is NOT isolated, so its next lockout needs a new word.`));
}

const heldFor = ({ kind, crew, owner }) => (crew ? `crew ${crew}` : `the ${kind} of ${owner}`);

/** @param {Record<string, any>} standing As `standings` gives it. */
export function boarding({ isSafe, current, holds, dispatch, state, obstacle, doubted, unlocked }) {
  if (isSafe) return badge("final", "Safe to board");
  if (holds) return badge("danger", "Do NOT board: held");
  if (state?.state === "not_isolated") return badge("danger", "Do NOT board: not isolated");
  if (doubted) return badge("danger", "Do NOT board: you said NOT isolated");
  if (obstacle?.stop) return badge("danger", "Do NOT board: work stopped");
  if (!current) return badge("danger", "Do NOT board on this view");
  if (unlocked) return badge("danger", `Do NOT board: ${unlocked.turbine} is not under this lockout`);
  if (state?.state !== "isolated") return badge("danger", "Do NOT board: isolation unknown");
  if (obstacle?.part) return badge("danger", `Do NOT board: see ${obstacle.part}`);
  return badge("danger", dispatch ? "Do NOT board yet" : "Do NOT board: no crew has been sent");
}

function action({ turbine }, label, form) {
  const made = button(`${label}…`, `${label} ${turbine}`, () => {
    byId("more").close();
    propose(form());
  });
  made.classList.add("operator");
  return made;
}

const permitButton = (lockout) =>
  lockout.isSafe && button("Permit", `Permit ${lockout.turbine}`, () => openPermit(lockout));

/** A trial fleet has no *More*, and there too a person's NOT isolated is lifted only by hand. */
const lifting = (lockout) =>
  !lockout.isPersonal && lockout.reported_by && action(lockout, "Isolated", () => forms.isolation(lockout, true));

/** In a trial fleet, what a token did is for that token to undo, at that node. */
function tokenActions(lockout) {
  const { holder, holder_token, dispatch } = lockout;
  const isOurs = (member, token) => member === view.status.name && (token ?? view.who.name) === view.who.name;
  const offer = (label, form) => action(lockout, label, () => form(lockout));
  if (!dispatch) return [offer("Dispatch", forms.dispatch), isOurs(holder, holder_token) && offer("Release", forms.release)];
  if (!isOurs(dispatch.dispatcher, dispatch.dispatcher_token)) return [];
  return [permitButton(lockout), offer("Relieve", forms.relieve), offer("Clear", forms.clear)];
}

/** The page does not know who holds the phone. The fleet refuses whoever may not. */
function personalActions(lockout) {
  const { turbine, dispatch, locks, isOnAPhone, isGroupInUse, obstacle, doubted, unlocked } = lockout;
  const offer = (label, form, detail) => action(lockout, label, () => form(lockout, detail));
  return [
    !obstacle?.stop && !doubted && !unlocked && (dispatch ? offer("Board", forms.board) : offer("Dispatch", forms.dispatch)),
    isOnAPhone && offer("Lock on", forms.lockOn),
    ...(isOnAPhone ? locks : []).map((lock) => offer(`Lock off ${lock.person}`, forms.lockOff, lock)),
    locks.length === 0 && (dispatch ? offer("Clear", forms.clear) : !isGroupInUse && offer("Release", forms.release)),
    permitButton(lockout),
    button("More…", `More about ${turbine}`, () => openMore(lockout)),
  ];
}

/** The lockout that *More* was opened for, and the node's last answer about its people. */
let more = null;

/** Its people, and what is done less often. */
function openMore({ id, turbine }) {
  more = { id, situation: null };
  setText("more-title", turbine);
  byId("more-close").onclick = () => byId("more").close();
  byId("more").showModal();
  showMore(trust());
  refreshMore().then(() => showMore(trust()), console.info);
}

export async function refreshMore() {
  const [opened, asked] = [more, moment()];
  if (byId("more").open) Object.assign(opened, { situation: await read(`lockouts/${opened.id}`), asked });
}

export function showMore({ current }) {
  if (!byId("more").open) return;
  const { id, situation, asked } = more;
  const lockout = view.ledger.lockouts.find((live) => live.id === id);
  showList(byId("more-actions"), lockout ? lessUsual(lockout) : [], ({ lockout, label, form, detail }) =>
    action(lockout, label, () => forms[form](lockout, detail)));
  setText("more-facts", lockout ? facts(lockout) : "");
  if (!lockout) return showRows("people", [current ? "This lockout has ended." : "This view is old, and does not have this lockout."]);
  if (!situation) return showRows("people", ["The node has not yet said who is there."]);
  showWhereabouts("people", { ...situation, current: current && situation.current && msSince(asked) <= LEASE_MS });
}

function facts({ holder, since, dispatch, reason, reference, group }) {
  const when = (time) => clock(time, now());
  const crew = dispatch ? ` Crew ${dispatch.crew} was dispatched by ${dispatch.dispatcher}, and is due ${when(dispatch.due)}.` : "";
  return `Held by ${holder} since ${when(since)}${group ? `, with group ${group}` : ""}.${crew}${reference ? ` Work order ${reference}.` : ""}${reason ? ` Reason: ${reason}` : ""}`;
}

function lessUsual(lockout) {
  const { turbine, dispatch, locks } = lockout;
  const offer = (label, form, detail) => ({ lockout, label, form, detail });
  const isPlatform = view.register.turbines.find(({ name }) => name === turbine)?.platform === view.status.name;
  return [
    !PHONE.matches && offer("Lock on", "lockOn"),
    ...(PHONE.matches ? [] : locks).map((lock) => offer(`Lock off ${lock.person}`, "lockOff", lock)),
    isPlatform && offer("Isolated", "isolation", true),
    offer("Not isolated", "isolation", false),
    offer("Proved dead", "proveDead"),
    dispatch && offer("Extend crew", "extend", dispatch),
    lockout.due && offer("Extend lockout", "extend", lockout),
    dispatch && offer("Relieve", "relieve"),
    offer("Hand over lockout", "handOver", lockout),
    dispatch && offer("Hand over crew", "handOver", dispatch),
    offer("Override", "override"),
  ].filter(Boolean);
}
