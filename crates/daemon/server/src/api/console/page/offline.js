// What a phone keeps so that it can check a permit with no network: the page, and the members' keys.

import { read } from "./node.js";

/** A permit is of the roster of its day. At 1,000 members each takes a fifth of a megabyte. */
const ROSTERS_KEPT = 8;
const FILES = [
  "check.html", "check.js", "dom.js", "frame.css", "icon.svg", "noble/noble.min.js", "node.js",
  "offline.js", "panels.css", "phone.css", "verify.js", "words.js",
];

/** Newest first. */
export const keptRosters = () => JSON.parse(localStorage.getItem("rosters")) ?? [];

/** Gives its epoch. */
export async function keepRoster() {
  const roster = await read("attesters");
  const others = keptRosters().filter(({ fleet, epoch }) => fleet === roster.fleet && epoch !== roster.epoch);
  const all = [roster, ...others].sort((a, b) => b.epoch - a.epoch);
  localStorage.setItem("rosters", JSON.stringify(all.slice(0, ROSTERS_KEPT)));
  return roster.epoch;
}

/** The files are replaced all together or not at all. A browser allows this only at a secure address. */
export async function keepChecker() {
  await (await caches.open("checker")).addAll(FILES.map((file) => `console/${file}`));
  const rules = { createScriptURL: () => "console/worker.js" };
  const policy = globalThis.trustedTypes?.createPolicy("worker", rules) ?? rules;
  await navigator.serviceWorker.register(policy.createScriptURL(""));
}
