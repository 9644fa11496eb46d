// @ts-check
// The node's uplinks, and the path that each link takes.

import { badge, element, setText, showRows } from "./dom.js";

/**
 * @typedef {{ name: string, works: boolean | null, in_use: boolean, metered: boolean, behind_nat: boolean }} Uplink
 * @typedef {{ member: string, via: string, address: string, round_trip_ms: number | null, silent: boolean,
 *   black_hole: boolean }} Link
 */

/** @param {{ uplinks: Uplink[], links: Link[] }} paths */
export function showPaths({ uplinks, links }) {
  /** @param {string} way */
  const count = (way) => links.filter(({ via }) => via === way).length;
  const holed = links.filter((link) => link.black_hole).length;
  const parts = [
    ...uplinks.map((uplink) => `${count(uplink.name)} by ${uplink.name} (${describe(uplink)})`),
    count("lan") > 0 && `${count("lan")} by LAN`,
    holed > 0 && `${holed} LOSE LARGE PACKETS`,
  ];
  setText("uplinks", `Links: ${parts.filter(Boolean).join(" · ")}`);
  showRows("paths", [...links, links.length === 0 && "No links."], row);
}

/** @param {Uplink} uplink */
function describe({ works, in_use, metered, behind_nat }) {
  const standby = works ? "standing by" : "not tried yet";
  const use = in_use ? "in use" : standby;
  return [works === false ? "DOWN" : use, metered && "metered", behind_nat && "behind a NAT"].filter(Boolean).join(", ");
}

/** @param {Link} link */
function row({ member, via, address, round_trip_ms, silent, black_hole }) {
  return element("li",
    element("span.what.inline",
      element("strong", member),
      element("small", `by ${via === "lan" ? "LAN" : via}, at ${address}, ${round_trip_ms ?? "?"} ms`)),
    black_hole && badge("warning", "Loses large packets"),
    silent && badge("warning", "Silent"));
}
