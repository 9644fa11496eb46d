// How times and decisions are put into words.

export function span(milliseconds) {
  const seconds = Math.max(0, Math.floor(milliseconds / 1000));
  const minutes = Math.floor(seconds / 60);
  const hours = Math.floor(minutes / 60);
  if (minutes < 2) return `${seconds} s`;
  if (hours < 1) return `${minutes} min`;
  if (hours < 48) return `${hours} h ${minutes % 60} min`;
  return `${Math.floor(hours / 24)} days`;
}

/** To the minute, so that a row which shows it is not drawn again each second. */
export const ago = (milliseconds) => `${milliseconds < 60_000 ? "under 1 min" : milliseconds < 120_000 ? "1 min" : span(milliseconds)} ago`;

/** In UTC, which ships and platforms share. The date is left out if it is that of `now`. */
export function clock(time, now) {
  const date = new Date(time);
  if (Number.isNaN(date.getTime())) return "at an unknown time";
  const [day, rest] = date.toISOString().split("T");
  const today = new Date(now).toISOString().startsWith(day);
  return `${today ? "" : `${day} `}${rest.slice(0, 8)} UTC`;
}

export const count = (number, noun) => `${number} ${noun}${number === 1 ? "" : "s"}`;

/** Shortens the ids in a sentence to the length that the commands print. */
export const briefly = (sentence) => sentence.replace(/\b([0-9a-f]{12})[0-9a-f]{52}\b/g, "$1");

/** Case, punctuation and leading zeros do not tell two names apart, whichever is dropped first. */
export function isLike(one, other) {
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

export function someOf(names) {
  const shown = names.slice(0, 5).join(", ");
  return names.length > 5 ? `${shown} and ${names.length - 5} more` : shown;
}

/** "ada and two controllers", of ["ada", "a controller", "a controller"]. */
export function allOf(signers) {
  const worded = (signer) => {
    const times = signers.filter((it) => it === signer).length;
    return times > 1 && signer.startsWith("a ") ? `${times === 2 ? "two" : times} ${signer.slice(2)}s` : signer;
  };
  return [...new Set(signers)].map(worded).join(" and ");
}

/** The second signer of such a draft may be at any node. */
export const isCountersigned = ({ kind }) => kind === "prove_dead" || kind === "override";

/** A draft in one line. The words that are signed for a handover give only the id of what is handed over. */
export function headline({ kind, words, turbine, request: { consent } }) {
  if (kind !== "handover") return words[0];
  return `${words[0]} That is ${consent?.crew ? `the dispatch of crew ${consent.crew}` : `the lockout of ${turbine}`}.`;
}

export const area = (group) => (group ? `group ${group}` : "the fleet");

export function describe(record) {
  const { kind, crew, person, people = [], to, remove = [] } = record;
  const turbine = record.turbine ?? "a lockout that is not live";
  switch (kind) {
    case "lockout": return record.hold ? `Hold ${turbine} for a former lockout` : `Lock out ${turbine}`;
    case "end_hold": return `End a hold on ${turbine}`;
    case "dispatch": return `Dispatch crew ${crew} to ${turbine}`;
    case "lockout_and_dispatch": return `Lock out ${turbine} and dispatch crew ${crew}`;
    case "lockout_group": return `Lock out group ${record.group}: ${record.turbines.join(", ")}`;
    case "stop_work": return `Stop work in ${area(record.group)}`;
    case "resume": return `Resume work in ${area(record.group)}`;
    case "extend": return `Give ${record.of === "dispatch" ? `crew ${crew ?? "…"} on` : "the lockout of"} ${turbine} another ${span(record.due_in_s * 1000)}`;
    case "renew_permit": return `Renew the permit for ${turbine}`;
    case "close": return `${person} acknowledged an alarm: ${record.changes[1]}`;
    case "relieve": return `Crew ${crew} relieves ${record.relieved ?? "the crew"} on ${turbine}`;
    case "clear": return `Clear ${crew ? `crew ${crew}` : "the crew"} from ${turbine}`;
    case "release": return `Release ${turbine}`;
    case "lock_on": return `Lock of ${person} on ${turbine}`;
    case "lock_off": return `Lock of ${person ?? people[0] ?? "someone"} off ${turbine}`;
    case "handover": return `Hand ${record.of === "dispatch" ? `${crew ? `crew ${crew}` : "the crew"} on` : "the lockout of"} ${turbine} to ${to}`;
    case "prove_dead": return `${turbine} is isolated and proved dead, by ${person}`;
    case "isolation": return `${turbine} is ${record.isolated ? "" : "NOT "}isolated`;
    case "override": {
      const acts = [remove.length > 0 && `locks of ${remove.join(", ")} off`, to && `given to ${to}`, record.release && "released"];
      return `Override on ${turbine}: ${acts.filter(Boolean).join("; ")}`;
    }
    case "restore": return `Restore ${crew ? `crew ${crew}` : "a grant"} on ${turbine}`;
    case "withdraw": {
      const what = record.of ? `the ${record.of.replaceAll("_", " ")}${record.turbine ? ` on ${record.turbine}` : ""}` : "a decision";
      return `Withdraw ${what} (${record.decision?.slice(0, 12) ?? "unknown"})`;
    }
    default: {
      const subject = record.member ?? person ?? record.changes?.join(" ") ?? "";
      return `${kind[0].toUpperCase()}${kind.slice(1).replaceAll("_", " ")} ${subject}`;
    }
  }
}

/** To six figures or two decimals, whichever says more. */
export function figure(number) {
  if (Number.isSafeInteger(number)) return String(number);
  const rounded = Number(Math.abs(number) >= 1e4 && Math.abs(number) < 1e15 ? number.toFixed(2) : number.toPrecision(6));
  return Math.abs(rounded) < 1e15 ? String(rounded) : rounded.toExponential();
}

export const provenBy = ({ by, countersigned_by: controller, until }) =>
  `Isolated and proved dead, on the word of ${by}, countersigned by ${controller}. Void after ${clock(until, 0)}.`;

/** Always with the date, since a permit may be read on any later day. */
export const permitTerms = ({ turbine, crew, people, plant_heard: isPlantHeard, proved_dead: provedDead, warning, time, position }) => [
  `${turbine} was locked out, and safe for crew ${crew} to board.`,
  people.length > 0 ? `Locks on: ${people.join(", ")}.` : "Nobody of this crew had a lock on.",
  // A string's other turbines may rest on another kind of word than this one.
  [
    provedDead ? provenBy(provedDead) : "Isolated, on its platform's word.",
    isPlantHeard === false && `${provedDead ? "Another part has only" : "That is"} a person's word, and NO PLANT IS HEARD.`,
    warning,
  ].filter(Boolean).join(" "),
  `Granted ${clock(time, 0)}, at position ${position}.`,
];
