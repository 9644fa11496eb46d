// @ts-check
// What a person is told of a request. The dialog and the list of requests both take their words from here.
//
// Only the node's own answer makes a request saved, final or refused. Any other end is unknown. A NOT isolated
// is to be acted on whatever its outcome, so each outcome but final also says how else to stop the work.

import { Problem } from "./node.js";
import { now, view } from "./view.js";
import { area, briefly, clock, describe } from "./words.js";

/** @typedef {[kind: string, word: string, sentence: string]} Outcome */
/** @typedef {Record<string, any>} Answer As the API gives it. */

export const FIND_OUT = "Look under Pending and in the Record tab, at this same node once it is live.";
const WARN = "Other nodes may still call the turbine safe: warn the crew by radio, and say it again at another node.";

/**
 * The failures of a node that come before it signs anything.
 * @param {unknown} error
 */
export const isPutOff = (error) =>
  error instanceof Problem && (error.status === 429 || ["not_current", "overloaded", "tokens_unreadable"].includes(error.code));
/** @param {unknown} error */
export const isRefusal = (error) => error instanceof Problem && error.status < 500 && !isPutOff(error) && error.code !== "left_out";
/** @param {unknown} error */
export const isUnsaved = (error) => error instanceof Problem && ["sent_unsaved", "disk_failed"].includes(error.code);

/** @param {Answer} it A request, a record or a draft. */
export const retracts = (it) => it.isolated === false || Object.keys(it.request?.decision ?? {})[0]?.toLowerCase() === "retraction";

/** @param {Answer} it A request or a record that is to be acted on at once, and that can't be withdrawn. */
export const warns = (it) => retracts(it) || it.kind === "stop_work";

/**
 * A sentence of the node's, with each id that this page knows followed by what it stands for.
 * @param {string} sentence
 */
export function named(sentence) {
  const { ledger, pending, order } = /** @type {Answer} */ (view);
  const names = new Map([...order, ...pending].map((record) => [record.id, describe(record)]));
  for (const { id, turbine, holder, dispatch, holds = [] } of ledger.lockouts) {
    names.set(id, `${turbine}, held by ${holder}`);
    if (dispatch) names.set(dispatch.id, `crew ${dispatch.crew} on ${turbine}`);
    for (const hold of holds) names.set(hold.id, `of ${hold.owner} on ${turbine}`);
  }
  for (const { id, group } of ledger.stops ?? []) names.set(id, `in ${area(group)}`);
  return briefly(sentence.replace(/\b[0-9a-f]{64}\b/g, (id) => (names.has(id) ? `${id} (${names.get(id)})` : id)));
}

/** @param {Answer} record Of a NOT isolated or a stop of work that is pending. */
export const actOn = ({ only_here }) =>
  `Act on it now, and tell the crew by radio.${only_here ? ` Only this node is known to have this. ${WARN}` : ""}`;

/**
 * @param {Answer} record
 * @returns {Outcome}
 */
export function outcomeOf(record) {
  if (record.status === "pending") {
    const advice = warns(record) ? actOn(record) : "Do not act on it. Closing this does not withdraw it.";
    return ["pending", "Pending", `Saved, but not known here to be agreed. ${advice}`];
  }
  if (record.code === "repeated") return unknown("An earlier try was judged first, and may have been granted.");
  if (record.status === "refused") return ["refused", "Refused", named(record.detail)];
  const agreed = `at position ${record.position}, ${clock(record.agreed_time, now())}`;
  if (record.late) return ["warning", "Final, but late", `Agreed ${agreed}. Check that it is still wanted.`];
  return ["final", "Final", `Agreed by the fleet ${agreed}.`];
}

/** @type {(why: string) => Outcome} */
export const unknown = (why) => ["warning", "Unknown", `${why} ${FIND_OUT}`];
/** @type {(why: string) => Outcome} */
export const unsaved = (why) => ["refused", "Not saved", `It may or may not count: ${named(why)}`];
/** @type {(outcome: Outcome) => Outcome} What became of a request, for someone who has tried to end its draft. */
export const tooLate = ([kind, word, sentence]) =>
  (kind === "refused" ? [kind, word, `The request itself was refused: ${sentence}`]
    : ["refused", "NOT ended", `It had been proposed already, and ${word.startsWith("Final") ? "WAS GRANTED" : "may be granted"}. ${sentence}`]);
/** @type {Outcome} Of a signed lock that the node holds until the turbine has its isolation report. */
export const HELD = ["pending", "Signed", "Your lock goes on if the turbine is reported isolated within a minute, even if you close this. Do NOT board yet."];
/** @type {(detail: string) => string} Why a boarding failed. The node adds which locks were on then, and that goes out of date. */
export const withoutLocks = (detail) => detail.replace(/\. (This request has hung no lock|No lock of this request|The locks of ).*$/, "");
/** @type {Outcome} */
export const EXPIRED = ["refused", "Expired", "It was not signed in time, so it was not proposed. Ask again."];

/**
 * @param {Outcome} outcome
 * @param {boolean | undefined} isRetraction
 * @returns {Outcome}
 */
export function withWarning([kind, word, sentence], isRetraction) {
  const hasFailed = isRetraction && ["refused", "warning"].includes(kind);
  return [kind, word, hasFailed ? `${sentence.replace(/\.$/, "")}. ${WARN}` : sentence];
}
