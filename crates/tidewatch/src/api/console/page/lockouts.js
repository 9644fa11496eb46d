// Live lockouts and their crews, and the answer to "what about this turbine?"

import { howOld } from "./alarms.js";
import { badge, button, byId, element, setText, showList, showRows } from "./dom.js";
import * as forms from "./forms.js";
import { read } from "./node.js";
import { openPermit } from "./permit.js";
import { propose } from "./propose.js";
import { LEASE_MS, moment, msSince, now, trust, view } from "./view.js";
import { showWhereabouts } from "./whereabouts.js";
import { clock, count, provenBy } from "./words.js";

const LOCKOUTS_SHOWN = 50;

export function showLockouts(trusted) {
  const { current } = trusted;
  const { lockouts, safe_to_board, isolation_states: states = {} } = view.ledger;
  const asked = byId("turbine").value.trim().toUpperCase();
  const matching = lockouts
    .filter((it) => it.turbine.toUpperCase().includes(asked) || isLike(it.turbine, asked) || isOn(it, asked))
    .sort((one, other) => urgency(other) - urgency(one));
  const hidden = matching.length - LOCKOUTS_SHOWN;
  const others = lockouts.length - matching.length;

  setText("lockouts-note", `${current ? count(lockouts.length, "turbine") : "last known"} · view ${howOld(trusted)}`);
  showList(byId("verdict"), asked ? [verdict(asked, lockouts, current)] : [], (said) => badge(...said));
  showRows("lockouts", [
    ...matching.slice(0, LOCKOUTS_SHOWN).map((lockout) => ({
      ...lockout,
      current,
      isSafe: current && safe_to_board.includes(lockout.turbine),
      state: states[lockout.turbine],
      isPersonal: view.register !== null,
    })),
    hidden > 0 && `${hidden} more. Type a turbine's name to find it.`,
    others > 0 && `${count(others, "other lockout")}. Empty the field above to see all.`,
    current && lockouts.length === 0 && "No turbine is locked out.",
    !current && "There may be lockouts that are not shown here.",
  ], row);
}

/** Turbines with an alarm come first, and then those with people. */
function urgency({ turbine, dispatch, locks, holds = [] }) {
  if (view.alarms.some((alarm) => alarm.turbine === turbine)) return 2;
  return dispatch || locks.length > 0 || holds.length > 0 ? 1 : 0;
}

/** Whether this is the name of the crew that was sent there, or of someone with a lock on it. */
function isOn({ dispatch, locks }, asked) {
  const fullName = (person) => view.register?.people.find(({ name }) => name === person)?.full_name;
  const names = [dispatch?.crew, ...locks.flatMap(({ person }) => [person, fullName(person)])];
  return names.some((name) => name?.toUpperCase() === asked);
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
  if (places.length > 0) return ["warning", `${asked} is on ${places.join(", ")}`];
  if (view.register?.turbines.every(({ name }) => !isLike(name, asked))) return ["warning", "Not in the register"];
  return ["normal", `No lockout under the name ${asked}`];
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
  const { turbine, holder, reason, since, dispatch, locks, holds = [], current, state } = lockout;
  const noCrew = current && holds.length === 0 ? "No crew" : "Crew unknown";
  const when = (time) => clock(time, now());
  return element("li.lockout",
    element("strong.turbine", turbine),
    element("span.what",
      element("span", dispatch ? element("strong", `Crew ${dispatch.crew} dispatched`) : noCrew),
      locks.length > 0 && element("span", `Locks on: ${locks.map(({ person }) => person).join(", ")}`),
      holds.length > 0 && element("strong", `Held since a refounding for ${holds.map(heldFor).join(", ")}`),
      dispatch && element("span", boarding(lockout)),
      current && state?.state === "unknown" && element("small", `${state.detail}${state.since ? ` Unknown since ${when(state.since)}.` : ""}`),
      lockout.proved_dead && element("small", provenBy(lockout.proved_dead)),
      lockout.reported_by && element("small", `${lockout.reported_by} said that it is NOT isolated`),
      element("small", `held by ${holder} since ${when(since)}`, reason && element("q", reason)),
      dispatch && element("small", `dispatched by ${dispatch.dispatcher}, due ${when(dispatch.due)}`)),
    current ? badge("final", "Locked out") : badge("warning", "Last known"),
    element("span.buttons", ...(lockout.isPersonal ? personalActions(lockout) : tokenActions(lockout))));
}

const heldFor = ({ kind, crew, owner }) => (crew ? `crew ${crew}` : `the ${kind} of ${owner}`);

function boarding({ isSafe, current, holds, state }) {
  if (isSafe) return badge("final", "Safe to board");
  if (holds) return badge("danger", "Do NOT board: held");
  if (!current) return badge("danger", "Do NOT board on this view");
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
  const { turbine, dispatch, isolation } = lockout;
  const offer = (label, form, detail) => ({ lockout, label, form, detail });
  const isPlatform = view.register.turbines.find(({ name }) => name === turbine)?.platform === view.status.name;
  return [
    isPlatform && !isolation?.isolated && offer("Isolated", "isolation", true),
    offer("Not isolated", "isolation", false),
    offer("Proved dead", "proveDead"),
    dispatch && offer("Relieve", "relieve"),
    offer("Hand over lockout", "handOver", lockout),
    dispatch && offer("Hand over crew", "handOver", dispatch),
    offer("Override", "override"),
  ].filter(Boolean);
}
