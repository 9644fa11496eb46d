// Who is recorded on a turbine, and when each was last heard.

import { badge, element, showRows } from "./dom.js";
import { now } from "./view.js";
import { clock } from "./words.js";

/** Takes the node's answer about one lockout. */
export function showWhereabouts(id, { current, people, without_lock }) {
  showRows(id, [
    !current && "This view is old. Others may have come or gone.",
    ...people.map((person) => ({ ...person, current })),
    without_lock.length > 0 && `${current ? "In the crew" : "Last known in the crew"}, with no lock on: ${without_lock.join(", ")}.`,
  ], row);
}

function row({ person, full_name, aboard, other_parts: parts, vessel, last_signed, last_signed_at, current }) {
  const lock = parts ? `Lock on ${aboard ? "here and on " : ""}${parts.join(", ")}` : aboard ? "Lock on" : "No lock";
  const heard = vessel?.last_heard ? `last heard ${clock(vessel.last_heard, now())}` : "not heard since this node started";
  return element("li",
    element("span.what",
      element("strong", `${full_name} (${person})`),
      element("small", last_signed ? `Last signed ${clock(last_signed, now())} at ${last_signed_at.name}` : "No signature is on record"),
      vessel && element("small", `Vessel ${vessel.name}${vessel.dark ? " is DARK" : ""}, ${heard}`)),
    current ? badge(aboard || parts ? "warning" : "normal", lock) : badge("warning", `Last known: ${lock[0].toLowerCase()}${lock.slice(1)}`));
}
