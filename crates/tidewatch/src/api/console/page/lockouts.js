// Live lockouts and their crews, and the answer to "what about this turbine?"

import { howOld } from "./alarms.js";
import { badge, button, byId, element, setText, showList, showRows } from "./dom.js";
import { propose } from "./propose.js";
import { view } from "./view.js";
import { count } from "./words.js";

const LOCKOUTS_SHOWN = 50;

export function showLockouts(trust) {
  const { current } = trust;
  const { lockouts } = view.ledger;
  const asked = byId("turbine").value.trim().toUpperCase();
  const matching = lockouts.filter(({ turbine }) =>
    turbine.toUpperCase().includes(asked) || isLike(turbine, asked));
  const hidden = matching.length - LOCKOUTS_SHOWN;
  const others = lockouts.length - matching.length;

  setText("lockouts-note", `${current ? count(lockouts.length, "turbine") : "last known"} · view ${howOld(trust)}`);
  showList(byId("verdict"), asked ? [verdict(asked, lockouts, current)] : [], (said) => badge(...said));
  showRows("lockouts", [
    ...matching.slice(0, LOCKOUTS_SHOWN).map((lockout) => ({ ...lockout, current })),
    hidden > 0 && `${hidden} more. Type a turbine's name to find it.`,
    others > 0 && `${count(others, "other lockout")}. Empty the field above to see all.`,
    current && lockouts.length === 0 && "No turbine is locked out.",
    !current && "There may be lockouts that are not shown here.",
  ], row);
}

/** Only a current view may say that a turbine has no lockout. */
function verdict(asked, lockouts, current) {
  const names = ({ turbine }) => turbine?.toUpperCase() === asked;
  if (!current) {
    return ["danger", lockouts.some(names) ? "Unknown: last known to be locked out" : "Unknown: this view is old"];
  }
  if (lockouts.some(names)) return ["final", "Locked out"];
  if (view.pending.some(names)) return ["pending", "Lockout pending, not in force"];
  const like = lockouts.find(({ turbine }) => isLike(turbine, asked));
  if (like) return ["warning", `Did you mean ${like.turbine}? It is locked out`];
  return ["normal", `No lockout under the name ${asked}`];
}

/** To the fleet "T-42" and "T042" are two turbines. To whoever typed it, probably not. */
function isLike(one, other) {
  const gist = (name) => name.toUpperCase().replace(/[^A-Z\d]/g, "").replace(/(?<!\d)0+(?=\d)/g, "");
  return gist(one) === gist(other);
}

function row(lockout) {
  const { turbine, holder, dispatch, current } = lockout;
  const action = (label, kind) =>
    button(`${label}…`, `${label} ${turbine}`, () => propose(kind, lockout));
  const noCrew = current ? "No crew" : "Crew unknown";
  return element("li.lockout",
    element("strong.turbine", turbine),
    element("span.what",
      element("span", dispatch ? element("strong", `Crew ${dispatch.crew} dispatched`) : noCrew),
      element("small", `held by ${holder}`, dispatch && `, dispatched by ${dispatch.dispatcher}`)),
    current ? badge("final", "Locked out") : badge("warning", "Last known"),
    element("span.buttons.operator",
      !dispatch && action("Dispatch", "dispatch"),
      dispatch?.dispatcher === view.status.name && action("Clear", "clear"),
      !dispatch && holder === view.status.name && action("Release", "release")));
}
