// @ts-check
// Who has said NOT isolated, of which turbine, and why.
//
// One report bars every part of a group alike, and a lockout keeps only the report's position. So the turbine that was
// found live, and the reason, are read from the order. A report that this tab has sent counts here before any node has it.

import { read } from "./node.js";
import { retracts } from "./outcome.js";
import { unconfirmedReports } from "./requests.js";
import { partsWith } from "./stops.js";
import { LEASE_MS, view } from "./view.js";
import { isLike } from "./words.js";

/** @typedef {import("./outcome.js").Answer} Answer */

/** @type {Map<number, Answer | null>} By position. Null if that entry is no NOT isolated. */
const records = new Map();

export const reportsRead = () => records.size;

/** Reads one page of the order, for the oldest report that is wanted. */
export async function refreshReports() {
  const { lockouts, position, isolation_states: states = {} } = /** @type {Answer} */ (view).ledger;
  const barred = /** @type {Answer[]} */ (lockouts).filter((it) => states[it.turbine]?.state === "not_isolated" && !it.inherits_bar);
  const wanted = barred.map((it) => it.retraction).filter((it) => it && it <= position && !records.has(it));
  if (wanted.length === 0) return;
  const first = Math.min(...wanted);
  const { entries } = await read("order", { after: first - 1 }, LEASE_MS);
  records.set(first, null);
  for (const record of entries) if (wanted.includes(record.position)) records.set(record.position, retracts(record) ? record : null);
}

/**
 * The last report against a lockout, in one sentence. It is undefined until the page has read that report.
 * @param {Answer} lockout
 * @returns {{ speaker: string, sentence: string, addsToTheAlarm: boolean } | undefined}
 */
export function reportOn({ turbine, retraction }) {
  const record = records.get(retraction);
  if (!record?.turbine || /** @type {Answer} */ (view).ledger.isolation_states?.[turbine]?.state !== "not_isolated") return undefined;
  const [speaker, isOwn] = [record.signed_by?.[0] ?? record.operator, isLike(record.turbine, turbine)];
  const reason = /^repeat of [0-9a-f]{64}$/.test(record.reason) ? "" : record.reason;
  const sentence = `${speaker} at ${record.author} said that ${isOwn ? "it" : record.turbine} is NOT isolated${reason ? `: “${reason}”` : ""}`;
  return { speaker, sentence, addsToTheAlarm: Boolean(reason) || !isOwn };
}

/**
 * The turbine of this lockout or its group that this tab has called NOT isolated, while that is not known to be final.
 * @param {Answer} lockout
 * @returns {string | undefined}
 */
export function doubtedHere(lockout) {
  const named = unconfirmedReports();
  const parts = named.length > 0 ? partsWith(lockout).map(({ turbine }) => turbine) : [];
  return parts.find((turbine) => named.some((it) => isLike(it, turbine)));
}
