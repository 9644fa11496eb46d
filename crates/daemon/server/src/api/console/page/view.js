// What the page knows, and how far it may be trusted.
//
// The view is *current* only while the node calls its lockouts current, in an answer to a question
// asked moments ago. Trust is thus a lease that runs out by itself: a hung request, a dead node or
// a tablet that slept needs no error to be noticed.

import { Problem, read, readAll, session } from "./node.js";

export const LEASE_MS = 5000;
const ORDER_SHOWN = 12;
const REGISTER_MS_MAX = 30_000;
const REGISTER_KINDS = ["offer_key", "enrol", "revoke", "register", "motion"];
const UNREAD = { current: false, as_of: null, lockouts: [], safe_to_board: [] };

export const view = {
  status: null,
  /** The node's answer about lockouts, with `current` and `as_of`. */
  ledger: null,
  pending: [],
  order: [],
  members: [],
  equivocations: [],
  alarms: [],
  /** The occurrences that people acknowledge. */
  raised: [],
  /** Even a live node may not yet know who is silent. */
  areAlarmsCurrent: false,
  drafts: [],
  /** Null in a trial fleet. */
  register: null,
  /** The name and role of the token that signed in. */
  who: null,
  asked: moment(),
  statusAsked: moment(),
};

// The steady clock stops while a tablet sleeps, and the wall clock can be set back. Take the worse.
export function moment() {
  return { steady: performance.now(), wall: Date.now() };
}

export const msSince = ({ steady, wall }) => Math.max(performance.now() - steady, Date.now() - wall);

const silence = () => msSince(view.asked);

/** By the node's clock, since the tablet's may be anything. */
export const now = () => Date.parse(view.status.time) + silence();

/** `state` is the node's own, or "lost", even if it still `answers` with its status. `age` is in milliseconds, and null if it is unknown. */
export function trust() {
  const { status, ledger } = view;
  const asOf = Date.parse(ledger.as_of);
  const age = asOf > 0 ? now() - asOf : null;
  if (silence() > LEASE_MS || ledger === UNREAD) {
    return { current: false, state: "lost", answers: msSince(view.statusAsked) <= LEASE_MS, age };
  }
  if (status.state === "live" && ledger.current) return { current: true, state: "live", age };
  return { current: false, state: status.state === "live" ? "catching_up" : status.state, age };
}

export async function refreshLockouts() {
  const asked = moment();
  const status = await read("status");
  view.statusAsked = asked;
  // A NOT isolated needs no more than the status, and a node that can't read its tokens gives no more.
  if (!view.ledger || view.ledger === UNREAD) Object.assign(view, { asked, status, ledger: UNREAD });
  // Pending first: a proposal that becomes final between the two reads is then in both, not neither.
  const { pending } = await readAll("pending", "pending");
  const [ledger, { alarms, raised, current: areAlarmsCurrent }] = await Promise.all([read("lockouts"), read("alarms")]);
  const granted = ledger.lockouts.flatMap(({ id, dispatch }) => [id, dispatch?.id]);
  const ordered = new Set([...granted, ...view.order.map(({ id }) => id)]);
  Object.assign(view, { asked, status, ledger, alarms, raised, areAlarmsCurrent, pending: pending.filter(({ id }) => !ordered.has(id)) });
}

export async function refreshOrder() {
  const { position } = view.status;
  if (position === (view.order.at(-1)?.position ?? 0)) return;
  const { entries } = await read("order", { after: Math.max(0, position - ORDER_SHOWN) });
  // What was ordered before the page was opened did not arrive late, however old it is.
  const late = (record) => view.order.find(({ id }) => id === record.id)?.late
    ?? (view.order.length > 0 && isOverdue(record));
  view.order = entries.slice(-ORDER_SHOWN).map((record) => ({ ...record, late: late(record) }));
}

/** Expiry bounds the agreed time, so a grant caught in a fleet-wide stall can arrive after it. */
export const isOverdue = ({ status, expires_at }) => status === "final" && now() > Date.parse(expires_at);

/**
 * A draft is dated by the fleet's time, which the node's clock may be ahead of. So the clock alone does not settle it.
 * One that is signed must have left the node's list, and one that is not must be as old as its life.
 * @param {any} draft
 */
export function hasExpired({ id, expires_at, signed_by, request }, ageMs = 0) {
  const end = Date.parse(expires_at);
  return now() > end && (signed_by.length > 0 ? view.drafts.every((it) => it.id !== id) : ageMs > end - request.consent.at);
}

/**
 * The person in the register whose name the token has.
 * @returns {any}
 */
export const me = () => view.register?.people.find(({ name }) => name === view.who.name);

/** Whether this token asked for it, at this node. */
export const isOurs = (record) => record.author === view.status.name && record.operator === view.who.name;

export async function refreshMembers() {
  view.members = (await readAll("members", "members")).members;
  view.equivocations = (await readAll("equivocations", "equivocations")).equivocations;
}

/** When it was read, and up to which position it is known to hold. */
let registerRead = { at: -Infinity, upTo: 0 };

/** It is large and seldom changes, so it is read when the order shows a change or may hide one, and now and then. */
export async function refreshRegister() {
  for (const { position, kind } of view.order) {
    if (position === registerRead.upTo + 1 && !REGISTER_KINDS.includes(kind)) registerRead.upTo = position;
  }
  const upTo = view.status?.position ?? 0;
  const mayDiffer = view.order.at(-1)?.position > registerRead.upTo || upTo > registerRead.upTo + ORDER_SHOWN;
  if (mayDiffer || performance.now() - registerRead.at > REGISTER_MS_MAX) {
    view.register = await read("register").catch((error) => (error.status === 404 ? null : Promise.reject(error)));
    registerRead = { at: performance.now(), upTo };
  }
  if (view.register) view.drafts = (await read("drafts")).drafts;
}

/** Runs `refresh` for as long as the page is open. A failure only lets the view grow old. */
export async function keep(refresh, everyMs, then) {
  for (;;) {
    try {
      await refresh();
    } catch (error) {
      if (error instanceof Problem && error.status === 401) return session.end(`You were signed out: ${error.message}.`);
      console.info(error);
    }
    then();
    await new Promise((resolve) => setTimeout(resolve, everyMs));
  }
}
