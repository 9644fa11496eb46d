// @ts-check
// The requests of this tab whose end its person has not seen.
//
// Each is noted before it is sent, in storage that outlasts a reload. It is forgotten only once its dialog has shown
// its end, or its person has dismissed it here. So neither a closed dialog, a reload nor a dead node hides an outcome.

import { badge, button, byId, element, showRows } from "./dom.js";
import { read, session } from "./node.js";
import { EXPIRED, HELD, isUnsaved, outcomeOf, retracts, unknown, unsaved, withWarning } from "./outcome.js";
import { LEASE_MS, hasExpired, isOurs, view } from "./view.js";
import { describe } from "./words.js";

/** @typedef {import("./outcome.js").Outcome} Outcome */
/** @typedef {import("./outcome.js").Answer} Answer */
/**
 * @typedef {object} Note
 * @property {string} words
 * @property {boolean} isRetraction
 * @property {Answer} [request] Of a NOT isolated, so that it can be sent again.
 * @property {string} [draft] The id of its draft.
 * @property {boolean} [isUnsigned] Its draft needs a signature, and none has left this page.
 * @property {string} [id] The decision that it became.
 * @property {string} [whyUnsaved]
 * @property {string} [turbine] The node gives no id for a NOT isolated that it has not saved, so this finds it.
 * @property {number} [searched] The order does not have that NOT isolated up to this position.
 * @property {boolean} [isAdopted] This token made it elsewhere, so only bad news is told.
 * @property {Outcome | null} [outcome] None while it is shown under Pending or To sign.
 * @property {boolean} [isOver]
 */

/** @type {Map<string, Note>} By idempotency key. */
const notes = new Map(JSON.parse(sessionStorage.getItem("requests") ?? "[]"));
/** Decisions whose end has been seen, though the view may yet list them as pending. */
const seen = new Set();
/**
 * Signed locks that the node holds for a boarding, by idempotency key. A reload ends their requests, so they are not stored.
 * @type {Map<string, { lockout: string, person: string, callOff: () => void }>}
 */
export const heldLocks = new Map();
/** @type {() => string | undefined} */
let keyInDialog = () => undefined;

function store() {
  // A look-up can end after its person has signed out, and must leave nothing for the next person.
  if (!session.token()) return;
  try {
    sessionStorage.setItem("requests", JSON.stringify([...notes]));
  } catch (error) {
    // Full storage must not keep a request from being sent.
    console.info(error);
  }
}

/** @type {(key: string, news: Partial<Note>) => void} */
export function note(key, news) {
  if (notes.has(key) || news.words) notes.set(key, /** @type {Note} */ ({ ...notes.get(key), ...news }));
  if (news.id && news.id !== key) notes.delete(news.id);
  // Once a NOT isolated has been said again and is final, the earlier try that failed no longer matters.
  const said = notes.get(key);
  if (said?.isRetraction && news.outcome?.[0] === "final") {
    for (const [earlier, { isRetraction, words }] of notes) {
      if (earlier === key) break;
      if (isRetraction && words.toUpperCase() === said.words.toUpperCase()) notes.delete(earlier);
    }
  }
  store();
}

/** @param {string} key */
export function forget(key) {
  seen.add(notes.get(key)?.id);
  notes.delete(key);
  store();
}

/** @param {string} id */
export const keyOfDraft = (id) => [...notes].find(([, { draft }]) => draft === id)?.[0] ?? `draft ${id}`;

/** @param {typeof keyInDialog} which */
export const leaveToDialog = (which) => void (keyInDialog = which);

/** @returns {string[]} The turbines that this tab has called NOT isolated, with no word that the fleet has agreed. */
export const unconfirmedReports = () =>
  [...notes.values()].flatMap(({ request, outcome }) => (request && !outcome?.[1].startsWith("Final") ? [request.turbine] : []));

const unattended = () => [...notes].filter(([key]) => key !== keyInDialog());
const pending = () => /** @type {Answer[]} */ (view.pending);

/** @type {(path: string, query?: object) => Promise<Answer | null>} */
const find = (path, query) => read(path, query, LEASE_MS).catch((error) => (error.status === 404 ? null : Promise.reject(error)));

const followedIds = () => new Set([...seen, ...[...notes.values()].map(({ id }) => id)]);
/** @param {Note} noted */
const isUntraced = ({ isRetraction, whyUnsaved, id }) => Boolean(isRetraction && whyUnsaved && !id);

/**
 * A NOT isolated that has no id can become final without the page ever seeing it pending.
 * @type {(noted: Note) => Promise<Partial<Note>>}
 */
async function searchOrder({ turbine, searched }) {
  const { position } = /** @type {Answer} */ (view).ledger;
  const { entries, next } = await read("order", { turbine, after: searched }, LEASE_MS);
  const followed = followedIds();
  const record = /** @type {Answer[]} */ (entries).find((it) => retracts(it) && isOurs(it) && !followed.has(it.id));
  return record ? { id: record.id } : { searched: next ?? position };
}

/** @type {(key: string, noted: Note) => Promise<Partial<Note>>} */
async function lookUp(key, noted) {
  if (isUntraced(noted) && noted.searched !== undefined) Object.assign(noted, await searchOrder(noted).catch(() => ({})));
  const draft = !noted.id && noted.draft ? await find(`drafts/${noted.draft}`) : null;
  const id = noted.id ?? (draft ? draft.renewal ?? draft.decision : (await find("decisions", { key }))?.id);
  const record = id && (pending().find((it) => it.id === id) ?? await find(`decisions/${id}`, { late: true }));
  if (record?.status === "pending") return { id, outcome: noted.whyUnsaved ? unsaved(noted.whyUnsaved) : null };
  // A refusal is worded from the view, which may be a moment behind.
  if (record) return { id, outcome: outcomeOf(record), isOver: !(/** @type {Answer} */ (view).ledger.position < record.position) };
  if (draft?.signed_by.length) return { outcome: hasExpired(draft) ? EXPIRED : null };
  return { outcome: heldLocks.has(key) ? HELD : unanswered(noted) };
}

/** @type {(noted: Note) => Outcome} */
function unanswered({ id, whyUnsaved, isUnsigned }) {
  if (id) return unknown("It was saved, and the node does not say what became of it.");
  if (whyUnsaved) return unsaved(whyUnsaved);
  if (isUnsigned) return ["refused", "Not sent", "No signature reached this page. Do it again."];
  return unknown("The node has not confirmed that it has this, so do not count on it.");
}

export async function refreshRequests() {
  const followed = followedIds();
  for (const record of pending().filter((it) => isOurs(it) && !followed.has(it.id))) {
    const sent = [...notes.values()].find((it) => isUntraced(it) && it.turbine === record.turbine);
    if (sent && retracts(record)) sent.id = record.id;
    else notes.set(record.id, { id: record.id, words: describe(record), isRetraction: retracts(record), isAdopted: true });
  }
  for (const [key, noted] of unattended().filter(([, { isOver }]) => !isOver)) {
    /** @type {Partial<Note>} */
    const news = await lookUp(key, noted).catch((error) => ({ outcome: isUnsaved(error) ? unsaved(error.message) : unanswered(noted) }));
    if (notes.get(key) !== noted) continue;
    if (noted.isAdopted && news.outcome?.[0] === "final") forget(key);
    else note(key, news);
  }
  store();
}

const told = () => unattended().flatMap(([key, { words, isRetraction, outcome, request, id }]) =>
  (outcome ? [{ key, words, isRetraction, outcome: withWarning(outcome, isRetraction), request: id ? undefined : request, isHeld: heldLocks.has(key) }] : []));

/** Those that did not plainly succeed. */
export const failedRequests = () => told().filter(({ outcome }) => outcome[0] !== "final");

/** @param {(key: string, row: { words: string, request?: Answer }) => void} sendAgain */
export function showRequests(sendAgain) {
  const rows = told().toReversed();
  /** @type {HTMLElement} */ (byId("requests-panel")).hidden = rows.length === 0;
  showRows("requests", rows, (/** @type {typeof rows[0]} */ { key, words, outcome: [kind, word, sentence], request, isHeld }) =>
    element("li",
      element("span.what", element("strong", words), element("span", sentence)),
      badge(kind, word),
      request && Object.assign(button("Send again", `Send again: ${words}`, () => sendAgain(key, { words, request })), { className: "primary" }),
      isHeld ? button("Call it off", `Call off: ${words}`, () => heldLocks.get(key)?.callOff())
        : button("Dismiss", `Dismiss: ${words}`, () => forget(key))));
}
