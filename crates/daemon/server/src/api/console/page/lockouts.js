// Live lockouts and their crews, and the answer to "what about this turbine?"

import { howOld, riskOf } from "./alarms.js";
import { badge, button, byId, element, setText, showList, showRows } from "./dom.js";
import * as forms from "./forms.js";
import { read } from "./node.js";
import { openPermit } from "./permit.js";
import { propose } from "./propose.js";
import { LEASE_MS, moment, msSince, now, trust, view } from "./view.js";
import { showWhereabouts } from "./whereabouts.js";
import { clock, count, provenBy } from "./words.js";

/** Only lockouts with no people, no alarm and no word against them are ever left out. */
const LOCKOUTS_SHOWN = 50;

export function showLockouts(trusted) {
  const { current } = trusted;
  const { lockouts, safe_to_board, isolation_states: states = {} } = view.ledger;
  const asked = byId("turbine").value.trim().toUpperCase();
  const matching = lockouts
    .filter((it) => it.turbine.toUpperCase().includes(asked) || isLike(it.turbine, asked) || isOn(it, asked))
    .sort((one, other) => urgency(other) - urgency(one));
  const shown = Math.max(LOCKOUTS_SHOWN, matching.filter(urgency).length);
  const hidden = matching.length - shown;
  const others = lockouts.length - matching.length;

  setText("lockouts-note", `${current ? count(lockouts.length, "turbine") : "last known"} · view ${howOld(trusted)}`);
  showList(byId("verdict"), asked ? [verdict(asked, lockouts, current)] : [], (said) => badge(...said));
  showRows("lockouts", [
    ...matching.slice(0, shown).map((lockout) => ({
      ...lockout,
      current,
      isSafe: current && safe_to_board.includes(lockout.turbine),
      state: states[lockout.turbine],
      risks: risksOn(lockout),
      isPersonal: view.register !== null,
    })),
    hidden > 0 && `${hidden} more. Type a turbine's name to find it.`,
    others > 0 && `${count(others, "other lockout")}. Empty the field above to see all.`,
    current && lockouts.length === 0 && "No turbine is locked out.",
    !current && "There may be lockouts that are not shown here.",
  ], row);
}

const risksOn = ({ turbine }) => [...new Set(view.alarms.filter((alarm) => alarm.turbine === turbine).map(riskOf))];

/** Red alarms come first, then other alarms, then people, and then turbines that are not isolated. */
function urgency(lockout) {
  const [{ turbine, dispatch, locks, holds = [] }, risks] = [lockout, risksOn(lockout)];
  if (risks.length > 0) return risks.some(({ kind }) => kind === "danger") ? 4 : 3;
  if (dispatch || locks.length > 0 || holds.length > 0) return 2;
  return view.ledger.isolation_states?.[turbine]?.state === "not_isolated" ? 1 : 0;
}

/** By their name, their full name or whole words of that. */
const isCalled = ({ name, full_name }, asked) => isLike(name, asked) || ` ${full_name.toUpperCase()} `.includes(` ${asked} `);

/** Whether this names a crew or a person that is recorded there: sent, with a lock on, or held for. */
function isOn({ dispatch, locks, holds = [] }, asked) {
  const crews = [dispatch, ...holds].map((it) => it?.crew).filter(Boolean);
  const locked = [...locks.map(({ person }) => person), ...holds.filter(({ kind }) => kind === "lock").map(({ owner }) => owner)];
  const people = view.register?.people.filter(({ name, crew }) => locked.includes(name) || crews.includes(crew)) ?? [];
  const theirCrews = people.map(({ crew }) => crew).filter(Boolean);
  return [...crews, ...theirCrews, ...locked].some((name) => isLike(name, asked)) || people.some((person) => isCalled(person, asked));
}

/** Only a current view may say that a turbine has no lockout. */
function verdict(asked, lockouts, current) {
  const names = ({ turbine }) => turbine?.toUpperCase() === asked;
  if (!current) {
    return ["danger", lockouts.some(names) ? "Unknown: last known to be locked out" : "Unknown: this view is old"];
  }
  if (lockouts.some(names)) return ["final", "Locked out"];
  const like = lockouts.find(({ turbine }) => isLike(turbine, asked));
  if (like) return ["warning", `Did you mean ${like.turbine}? It is locked out`];
  if (view.pending.some(({ kind, turbine }) => kind === "lockout" && isLike(turbine, asked))) {
    return ["pending", "Lockout pending, not in force"];
  }
  const places = lockouts.filter((it) => isOn(it, asked)).map(({ turbine }) => turbine);
  const { turbines, crews = [], people = [] } = view.register ?? {};
  const isPerson = people.some((person) => isCalled(person, asked));
  if (places.length > 0) return ["warning", `${asked} ${isPerson ? "has a lock or a crew" : "is"} on ${places.join(", ")}`];
  if (!turbines || turbines.some(({ name }) => isLike(name, asked))) return ["normal", `No lockout under the name ${asked}`];
  if (isPerson || crews.some(({ name }) => isLike(name, asked))) return ["normal", `${asked} is not recorded on any turbine`];
  return ["warning", "Not in the register"];
}

/** Case, punctuation and leading zeros do not tell two names apart, whichever is dropped first. */
function isLike(one, other) {
  const unpadded = (name) => name.replace(/(?<!\d)0+(?=\d)/g, "");
  const gist = (name) => unpadded(name.toUpperCase().replace(/[^A-Z\d]/g, ""));
  const skeleton = (name) => gist(name).replaceAll("0", "");
  // Before, between and after those: the zeros in each reading, and whether digits are parted there.
  const gaps = (name) => {
    const marked = name.toUpperCase().replace(/(?<=[1-9][^A-Z1-9]*)[^A-Z\d]+(?=\d)/g, "\n");
    const [few, all, parts] = [gist(unpadded(name)), gist(name), marked].map((it) => it.split(/[A-Z1-9]/));
    return parts.map((it, at) => ({ few: few[at], all: all[at], isParted: it.includes("\n") }));
  };
  const pads = (it, to) => it.isParted && !to.isParted && it.few.length <= to.all.length;
  const agree = (it, to) => it.few === to.few || it.all === to.all || pads(it, to) || pads(to, it);
  return skeleton(one) === skeleton(other) && gaps(one).every((it, at) => agree(it, gaps(other)[at]));
}

function row(lockout) {
  const { turbine, holder, reason, since, dispatch, locks, holds = [], current, state, risks } = lockout;
  const noCrew = current && holds.length === 0 ? "No crew" : "Crew unknown";
  const when = (time) => clock(time, now());
  return element("li.lockout",
    element("strong.turbine", turbine),
    element("span.what",
      element("span", dispatch ? element("strong", `Crew ${dispatch.crew} dispatched`) : noCrew),
      locks.length > 0 && element("span", `Locks on: ${locks.map(({ person }) => person).join(", ")}`),
      holds.length > 0 && element("strong", `Held since a refounding for ${holds.map(heldFor).join(", ")}`),
      element("span.marks", (dispatch || state?.state === "not_isolated") && boarding(lockout), ...risks.map(({ kind, mark }) => badge(kind, mark))),
      current && state?.state === "unknown" && element("small", `${state.detail}${state.since ? ` Unknown since ${when(state.since)}.` : ""}`),
      current && state?.plant_heard === false && element("small", state.detail),
      state?.state === "not_isolated" && !lockout.reported_by && element("small", state.detail),
      lockout.proved_dead && element("small", provenBy(lockout.proved_dead)),
      lockout.reported_by && element("small", `${lockout.reported_by} said that it is NOT isolated`),
      element("small", `held by ${holder} since ${when(since)}`, reason && element("q", reason)),
      dispatch && element("small", `dispatched by ${dispatch.dispatcher}, due ${when(dispatch.due)}`)),
    current ? badge("final", "Locked out") : badge("warning", "Last known"),
    element("span.buttons", ...(lockout.isPersonal ? personalActions(lockout) : tokenActions(lockout)), lifting(lockout)));
}

const heldFor = ({ kind, crew, owner }) => (crew ? `crew ${crew}` : `the ${kind} of ${owner}`);

function boarding({ isSafe, current, holds, state }) {
  if (isSafe) return badge("final", "Safe to board");
  if (holds) return badge("danger", "Do NOT board: held");
  if (!current && state?.state !== "not_isolated") return badge("danger", "Do NOT board on this view");
  return badge("danger", `Do NOT board: ${state?.state === "unknown" ? "isolation unknown" : "not isolated"}`);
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
  const { turbine, dispatch, locks } = lockout;
  const offer = (label, form, detail) => action(lockout, label, () => form(lockout, detail));
  return [
    !dispatch && offer("Dispatch", forms.dispatch),
    offer("Lock on", forms.lockOn),
    ...locks.map((lock) => offer(`Lock off ${lock.person}`, forms.lockOff, lock)),
    locks.length === 0 && (dispatch ? offer("Clear", forms.clear) : offer("Release", forms.release)),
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
  if (!lockout) return showRows("people", [current ? "This lockout has ended." : "This view is old, and does not have this lockout."]);
  if (!situation) return showRows("people", ["The node has not yet said who is there."]);
  showWhereabouts("people", { ...situation, current: current && situation.current && msSince(asked) <= LEASE_MS });
}

function lessUsual(lockout) {
  const { turbine, dispatch } = lockout;
  const offer = (label, form, detail) => ({ lockout, label, form, detail });
  const isPlatform = view.register.turbines.find(({ name }) => name === turbine)?.platform === view.status.name;
  return [
    isPlatform && offer("Isolated", "isolation", true),
    offer("Not isolated", "isolation", false),
    offer("Proved dead", "proveDead"),
    dispatch && offer("Relieve", "relieve"),
    offer("Hand over lockout", "handOver", lockout),
    dispatch && offer("Hand over crew", "handOver", dispatch),
    offer("Override", "override"),
  ].filter(Boolean);
}
