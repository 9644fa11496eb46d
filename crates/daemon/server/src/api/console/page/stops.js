// @ts-check
// Stops of work and groups of turbines: what the page says of them, and their forms.

import { me, now, view } from "./view.js";
import { area, clock, count, someOf } from "./words.js";

/** @typedef {import("./outcome.js").Answer} Answer */

/** No group can have this name. */
const WHOLE_FLEET = "*";
const byName = new Intl.Collator("en", { numeric: true }).compare;

const known = () => /** @type {Answer} */ (view);
/** @returns {Answer[]} */
const stops = () => known().ledger.stops ?? [];

/** @returns {Map<string, string[]>} The turbines of each of the register's groups. */
export function registeredGroups() {
  const groups = new Map();
  for (const { name, groups: own = [] } of known().register?.turbines ?? []) {
    for (const group of own) (groups.get(group) ?? groups.set(group, []).get(group)).push(name);
  }
  return new Map([...groups].sort(([one], [other]) => byName(one, other)));
}

/**
 * The live lockouts of its group, or itself alone.
 * @param {Answer} lockout
 * @returns {Answer[]}
 */
export function partsWith(lockout) {
  const { groups = [], lockouts } = known().ledger;
  const idsOf = (/** @type {Answer} */ { parts }) => parts.map((/** @type {Answer} */ it) => it.lockout);
  const ids = groups.map(idsOf).find((/** @type {string[]} */ it) => it.includes(lockout.id));
  return ids ? lockouts.filter((/** @type {Answer} */ { id }) => ids.includes(id)) : [lockout];
}

/**
 * A turbine of a lockout's group that is not locked out. The node names such a turbine only once a crew has been sent.
 * @param {Answer} lockout
 * @param {Map<string, string[]>} registered
 * @returns {{ turbine: string, detail: string } | undefined}
 */
export function unlockedPart({ id, group }, registered = registeredGroups()) {
  const { groups = [], lockouts } = known().ledger;
  /** @type {Answer[] | undefined} */
  const parts = group && groups.find((/** @type {Answer} */ it) => it.parts.some((/** @type {Answer} */ part) => part.lockout === id))?.parts;
  if (!parts) return undefined;
  const released = parts.find((it) => it.released)?.turbine;
  if (released) return { turbine: released, detail: `${released} of its group ${group} has been RELEASED. Release the other parts, and lock the group out again.` };
  const isIn = (/** @type {Answer[]} */ list, /** @type {string} */ name) => list.some((it) => it.turbine === name);
  const joined = registered.get(group)?.find((it) => !isIn(parts, it) && !isIn(lockouts, it));
  return joined ? { turbine: joined, detail: `${joined} has JOINED its group ${group}, and is not locked out. Lock ${joined} out, and isolate it.` } : undefined;
}

/** @param {Answer} stop */
const stopInWords = ({ group, reason }) => `WORK IS STOPPED in ${area(group)}${reason ? `: ${reason.replace(/\.$/, "")}` : ""}.`;

/** More banners than this would push a technician's own turbine off their phone. */
const BANNERS_ON_A_PHONE = 2;

/** @param {Answer} stop */
function concernsMe({ id, group }) {
  const [{ ledger }, { name, crew }] = [known(), me()];
  const isMine = (/** @type {Answer} */ { dispatch, locks }) =>
    (crew && dispatch?.crew === crew) || locks.some((/** @type {Answer} */ { person }) => person === name);
  return !group || ledger.lockouts.filter(isMine).some((/** @type {Answer} */ { turbine }) => ledger.obstacles?.[turbine]?.stop === id);
}

/** For the top of the page. The node's alarm about a stop adds only who is still out. */
export function stopBanners() {
  const all = stops();
  const isPicky = all.length > BANNERS_ON_A_PHONE && known().register && document.body.matches(".technician:not(.sees-all)");
  const brief = `Work stopped in ${someOf([...new Set(all.map(({ group }) => area(group)))])}`;
  return (isPicky ? all.filter(concernsMe) : all).map((stop) => {
    const people = known().alarms.find((/** @type {Answer} */ it) => it.stop === stop.id)?.people;
    const detail = [
      `By ${stop.by}, ${clock(stop.since, now())}.`,
      stop.group && `It covers ${someOf(stop.turbines)}.`,
      people && (people.length > 0 ? `Locks still on: ${someOf(people)}.` : "A crew is still dispatched."),
      stop.pending && "Not final yet, so other nodes may not have it. Use the radio too.",
    ];
    return { kind: "danger", brief, headline: stopInWords(stop), detail: detail.filter(Boolean).join(" "), stop };
  });
}

const groupOptions = () => [...registeredGroups()].map(([name, turbines]) => [name, `Group ${name} (${count(turbines.length, "turbine")})`]);

export const stopWork = () => ({
  fields: [{ name: "area", label: "Where", options: [[WHOLE_FLEET, "The whole fleet"], ...groupOptions()] }],
  words: (/** @type {Answer} */ answers) => `Stop work in ${answers.area ? area(answers.area === WHOLE_FLEET ? null : answers.area) : "…"}`,
  decision: (/** @type {Answer} */ answers) => ({ kind: "stop_work", group: answers.area === WHOLE_FLEET ? null : answers.area }),
  caution: "A supervisor signs. It ends boarding at once, and only a controller can resume work. Tell the crews by radio too.",
});

/** @param {Answer} stop */
export function resume({ id, group, by, since, reason }) {
  const others = stops().filter((it) => it.id !== id).map((it) => area(it.group));
  return {
    words: () => `Resume work in ${area(group)}, which ${by} stopped ${clock(since, now())}${reason ? ` for “${reason}”` : ""}`,
    decision: () => ({ kind: "resume", stop: id }),
    caution: `A controller signs. Make sure that the danger has passed.${others.length > 0 ? ` Other stops stay in force, in ${someOf(others)}.` : ""}`,
  };
}

export const lockOutGroup = () => ({
  fields: [{ name: "group", label: "Group", options: groupOptions() }],
  hasReference: true,
  words: (/** @type {Answer} */ { group }) => `Lock out group ${group || "…"}`,
  decision: (/** @type {Answer} */ { group }) => ({ kind: "lockout_group", group }),
  caution: "All of its turbines are locked out, or none. Each needs its own word, and none is released while anyone is on another.",
});
