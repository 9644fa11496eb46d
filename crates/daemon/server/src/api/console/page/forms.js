// What each kind of decision asks of the person who proposes it.
//
// A form has `fields` to fill in, and makes from the answers its `words` and its `decision`.
// A field with `options` is a choice among [value, label] pairs, and any other is typed.

import { createPasskey } from "./passkeys.js";
import { boardWith } from "./permit.js";
import { partsWith } from "./stops.js";
import { view } from "./view.js";

const named = (rows) => rows?.map(({ name }) => [name, name]);
const people = (admits = () => true) =>
  view.register.people.filter(admits).map(({ name, full_name }) => [name, `${full_name} (${name})`]);
const supervisors = () => people(({ role }) => role !== "technician");

const crewField = () => ({ name: "crew", label: "Crew", options: named(view.register?.crews) });
const personField = (label) => ({ name: "person", label, options: people() });
const DUE = { name: "hours", label: "Overdue after, in hours (12 if empty)", type: "number", range: { min: 0, max: 24 * 365 }, optional: true };
const due = (hours) => (hours ? { due_in_s: Math.round(hours * 3600) } : {});

export const lockOut = (turbine) => ({
  fields: view.register ? [{ ...crewField(), label: "Send a crew too (optional)", optional: true }] : [],
  hasReference: true,
  words: ({ crew }) => `Lock out ${turbine}${crew ? ` and dispatch crew ${crew}` : ""}`,
  decision: ({ crew }) => (crew ? { kind: "lockout_and_dispatch", turbine, crew } : { kind: "lockout", turbine }),
  caution: "The lockout is in force only once it is final, and stays until its holder releases it.",
});

export const dispatch = ({ id, turbine }) => ({
  fields: [crewField(), DUE],
  hasReference: true,
  words: ({ crew }) => `Dispatch crew ${crew || "…"} to ${turbine}`,
  decision: ({ crew, hours }) => ({ kind: "dispatch", lockout: id, crew, ...due(hours) }),
  caution: "The crew may board only once it is shown as safe to board, and the physical lock is on.",
});

export const relieve = ({ turbine, dispatch }) => ({
  fields: [crewField(), DUE],
  words: ({ crew }) => `Relieve crew ${dispatch.crew} on ${turbine} with crew ${crew || "…"}`,
  decision: ({ crew, hours }) => ({ kind: "relieve", dispatch: dispatch.id, crew, ...due(hours) }),
  caution: "Personal locks stay on. Those coming on hang theirs, and those going off take off their own.",
});

/** `grant` is the lockout itself, or its dispatch. */
export const extend = ({ turbine }, grant) => ({
  fields: [{ ...DUE, label: "Overdue after, in hours from now", optional: false }],
  words: ({ hours }) => `Give ${grant.crew ? `crew ${grant.crew} on` : "the lockout of"} ${turbine} ${hours || "…"} h from now`,
  decision: ({ hours }) => ({ kind: "extend", grant: grant.id, ...due(hours) }),
  caution: `${grant.dispatcher ?? grant.holder} or a controller signs. First hear from those at work that all is well.`,
});

export const clear = ({ turbine, dispatch }) => ({
  words: () => `Clear crew ${dispatch.crew} from ${turbine}`,
  decision: () => ({ kind: "clear", dispatch: dispatch.id }),
  caution: "Confirm only when everyone in the crew has left the turbine.",
});

export const release = ({ id, turbine, group }) => ({
  words: () => `Release ${turbine}`,
  decision: () => ({ kind: "release", lockout: id }),
  caution: `Make sure that nobody is there. Once this is final, the turbine may be started.${group ? ` No other part of group ${group} is then safe to board.` : ""}`,
});

export function lockOn({ id, turbine, dispatch }) {
  const isSent = ({ crew }) => crew === dispatch?.crew;
  const options = [...people(isSent), ...people((person) => !isSent(person))];
  return {
    fields: [{ ...personField("Who you are"), options }],
    words: ({ person }) => `Put the lock of ${person || "…"} on ${turbine}`,
    decision: ({ person }) => ({ kind: "lock_on", lockout: id, person }),
    caution: "Your lock protects you only once it is final.",
  };
}

/** For someone who has signed in under their own name. */
export const asOwn = (form, person) =>
  ({ ...form, fields: [], words: () => form.words({ person }), decision: () => form.decision({ person }) });

/** The node holds the signature until the turbine has its word, and answers with the permit. */
export const board = (lockout) => ({
  ...lockOn(lockout),
  caution: "Your lock goes on once the turbine is isolated. Board only when the permit is shown, with your name on it.",
  handIn: ({ person }, draft, signing) => boardWith(lockout, person, { draft: draft.id, signing }),
});

export const lockOff = ({ turbine }, { id, person }) => ({
  words: () => `Take the lock of ${person} off ${turbine}`,
  decision: () => ({ kind: "lock_off", lock: id }),
  caution: "Confirm only when you are off the turbine. Never go back up while this is pending.",
});

/** `grant` is the lockout itself, or its dispatch. */
export const handOver = ({ turbine }, grant) => ({
  fields: [{ name: "to", label: "To", options: supervisors() }],
  words: ({ to }) => `Hand ${grant.crew ? `crew ${grant.crew} on` : "the lockout of"} ${turbine} to ${to || "…"}`,
  decision: ({ to }) => ({ kind: "handover", grant: grant.id, to }),
  caution: "Both sign, at this node.",
});

/** Its own locks, and then those on the other parts of its group. Only an override that releases takes those off. */
function locksAround(lockout) {
  const others = partsWith(lockout).filter(({ id }) => id !== lockout.id);
  return [...lockout.locks, ...others.flatMap(({ turbine, locks }) => locks.map(({ person }) => ({ person, part: turbine })))];
}

export const override = (lockout) => overrideOf({ ...lockout, locks: locksAround(lockout) });

const overrideOf = ({ id, turbine, locks }) => ({
  fields: [
    ...locks.map(({ person, part }, at) =>
      ({ name: `remove-${at}`, label: `Take off the lock of ${person}${part ? ` on ${part}, to end the lockout` : ""}`, type: "checkbox" })),
    { name: "to", label: "Give the lockout and its crew to (optional)", options: supervisors(), optional: true },
    { name: "release", label: "End the lockout, so that the turbine may be started", type: "checkbox" },
  ],
  needsReason: true,
  words: () => `Override on ${turbine}`,
  decision: (answers) => ({
    kind: "override",
    lockout: id,
    remove: [...new Set(locks.filter((_, at) => answers[`remove-${at}`]).map(({ person }) => person))],
    to: answers.to || undefined,
    release: answers.release,
  }),
  caution: "Two controllers sign. First make sure that each person is off the turbine: a dark vessel does not say so.",
});

/** It names the retraction that was on the screen, so it can't undo one that has come since. */
export const isolation = ({ id, turbine, retraction }, isolated) => ({
  words: () => `Say that ${turbine} is ${isolated ? "" : "NOT "}isolated`
    + (isolated && retraction ? ` again, though it was not at position ${retraction}` : ""),
  decision: () => ({ kind: "isolation", isolated, ...(isolated ? { lockout: id, after: retraction } : { turbine }) }),
  label: isolated ? undefined : "Send it now",
  caution: (isolated ? "This is the platform's own word, and people will board on it." : "Anyone may say this. It stops all boarding, and raises the alarm for those aboard.")
    + (isolated && retraction ? " It has been taken back, so make sure of the turbine now, with this open." : ""),
});

/** Like a word of isolation, it names the retraction that was on the screen. */
export const proveDead = ({ id, turbine, retraction }) => ({
  fields: [
    { name: "person", label: "Supervisor at the worksite", options: supervisors() },
    { name: "hours", label: "Good for, in hours (12 at most)", type: "number", range: { min: 0, max: 12 } },
  ],
  words: ({ person }) => `${person || "…"} has isolated ${turbine} and proved it dead`
    + (retraction ? `, though it was NOT isolated at position ${retraction}` : ""),
  decision: ({ person, hours }) =>
    ({ kind: "prove_dead", lockout: id, person, lasts_s: Math.round(hours * 3600), after: retraction }),
  caution: "The supervisor signs here, and then a controller, at any node. People will board on this word, with none from the platform.",
});

export const withdraw = (id, words) => ({
  words: () => `Withdraw “${words}”`,
  decision: () => ({ kind: "withdraw", decision: id }),
  caution: "It is withdrawn only once this is final. If this is refused as too late, see what stands now.",
});

export const offerKey = () => ({
  fields: [personField("Who you are")],
  words: ({ person }) => `Make a passkey for ${person || "…"}`,
  async decision({ person }) {
    const { signing_origin, people } = view.register;
    return { kind: "offer_key", person, key: await createPasskey(signing_origin, people.find(({ name }) => name === person)) };
  },
  caution: "Then enrol it at another node, with two controllers. Until then, the key that you have goes on working.",
});

export const enrol = ({ person, key, fingerprint }) => ({
  words: () => `Enrol key ${fingerprint} for ${person}`,
  decision: () => ({ kind: "enrol", person, key }),
  caution: "The new key signs first, while two controllers watch. Then they sign.",
});

export const revoke = () => ({
  fields: [personField("Whose key is lost")],
  words: ({ person }) => `Revoke the key of ${person || "…"}`,
  decision: ({ person }) => ({ kind: "revoke", person }),
  caution: "They or a controller sign. Their locks stay on.",
});

const NAME = { name: "name", label: "Name" };

const amendment = (verb, fields, changes) => ({
  fields,
  words: ({ name }) => `${verb} ${name || "…"}`,
  decision: (answers) => ({ kind: "register", changes: changes(answers) }),
  caution: "Two controllers sign. In a row of the same name, what you leave empty stays. Write none to clear it.",
});

export const putTurbine = () => amendment("Register turbine", [
  NAME,
  { name: "latitude", label: "Latitude", type: "number" },
  { name: "longitude", label: "Longitude", type: "number" },
  { name: "platform", label: "Platform that must say it is isolated, or none" },
  { name: "groups", label: "Groups, such as north; S1 (optional)", optional: true },
], ({ name, latitude, longitude, platform, groups }) => ({
  turbines: [{
    name, latitude: Number(latitude), longitude: Number(longitude), platform, needs_isolation: platform.toLowerCase() !== "none",
    groups: groups.match(/[^;,|\s]([^;,|]*[^;,|\s])?/g),
  }],
}));

export const putCrew = () => amendment("Register crew", [
  NAME,
  { name: "vessel", label: "Vessel (optional)", optional: true },
], ({ name, vessel }) => ({ crews: [{ name, vessel: vessel || null }] }));

export const putPerson = () => amendment("Register", [
  NAME,
  { name: "full-name", label: "Full name" },
  { name: "role", label: "Role", options: ["technician", "supervisor", "controller"].map((role) => [role, role]) },
  { ...crewField(), label: "Crew (optional)", optional: true },
], ({ name, "full-name": full_name, role, crew }) => ({ people: [{ name, full_name, role, crew: crew || null }] }));

export const removeRow = () => amendment("Remove from the register", [
  { name: "table", label: "From", options: ["turbines", "crews", "people"].map((table) => [table, table]) },
  NAME,
], ({ table, name }) => ({ [`remove_${table}`]: [name] }));
