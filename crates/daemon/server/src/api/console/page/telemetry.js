// One member's observed values, each with its age, its quality and its trend.

import { badge, byId, element, legible, showList, showRows } from "./dom.js";
import { read } from "./node.js";
import { openTrend } from "./trend.js";
import { now, view } from "./view.js";
import { figure, span } from "./words.js";

const VALUES_SHOWN = 40;
const TREND_POINTS_MAX = 60;
/** Older than this, a value that has no limit of its own is marked as old. */
const FRESH_MS = 30_000;
/** A node holds back a plain read until it can vouch for it. */
const VOUCH_MS_MAX = 3000;
const SEARCH_EVERY_MS = 10_000;

/** `trends` holds, for each key, the numbers seen since this member was chosen, or since the last that was not good. */
let watched = null;

/** No member's name has a space. */
const EVERY = "every member";
const authors = () => ["fleet", ...view.members.map(({ name }) => name)];
const folderOf = ({ name }) => (name === EVERY ? "" : `${name}/`);
/** Keys such as `p001/$sessions` are the nodes' own business. */
const isAReading = ({ key }) => !key.includes("/$");

/** What is typed may be any part of a key, and may begin with another member's name. */
export function watch(chosen) {
  const typed = byId("find-key").value.trim();
  const named = authors().find((name) => typed.toLowerCase().startsWith(`${name.toLowerCase()}/`));
  const [name, part] = named ? [named, typed.slice(named.length + 1)] : [chosen, typed];
  watched = { name, part, found: null, values: null, trends: new Map() };
  byId("watched").value = name;
}

/** The first keys that have the part in them. A member may have a great many, so this is done now and then. */
async function search(asked) {
  if (asked.found && performance.now() - asked.found.at < SEARCH_EVERY_MS) return asked.found.keys;
  const keys = [];
  for (let page = { next: "" }; page.next != null && keys.length <= VALUES_SHOWN && asked === watched; ) {
    page = await read("observed", { prefix: folderOf(asked), ...(page.next && { after: page.next }) });
    const hasPart = (key) => key.slice(folderOf(asked).length).toLowerCase().includes(asked.part.toLowerCase());
    keys.push(...page.values.filter(isAReading).map(({ key }) => key).filter(hasPart));
  }
  asked.found = { at: performance.now(), keys: keys.slice(0, VALUES_SHOWN + 1) };
  return asked.found.keys;
}

export async function refreshTelemetry() {
  const asked = watched;
  const queries = asked.part || asked.name === EVERY ? (await search(asked)).map((key) => ({ key })) : [{ prefix: `${asked.name}/` }];
  const readEach = (further, msMax) =>
    Promise.all(queries.map((query) => read("observed", { ...query, ...further }, msMax)));
  // A node is live before its telemetry has caught up, and may have an old disk's until then.
  const vouched = view.status.observed_caught_up
    && await readEach({ stale: false }, VOUCH_MS_MAX).catch(console.info);
  const pages = vouched || await readEach();
  const [all, incomplete] = ["values", "incomplete"].map((field) => pages.flatMap((page) => page[field] ?? []));
  const values = all.filter(isAReading);
  Object.assign(asked, { values, incomplete: [...new Set(incomplete)], isBehind: !vouched });
  for (const { key, value, time, quality = "good" } of values.slice(0, VALUES_SHOWN)) {
    const trend = asked.trends.get(key) ?? [];
    if (quality !== "good") asked.trends.delete(key);
    else if (typeof value === "number" && trend.at(-1)?.time !== time) {
      asked.trends.set(key, [...trend, { time, value }].slice(-TREND_POINTS_MAX));
    }
  }
}

export function showTelemetry({ state }) {
  showList(byId("watched"), [EVERY, ...authors()], (name) =>
    element("option", { value: name, selected: name === watched.name }, name));

  const values = watched.values ?? [];
  const tiles = values.slice(0, VALUES_SHOWN).map((reading) => {
    const { key, type, value, unit } = reading;
    const age = now() - Math.min(Date.parse(reading.time), Date.parse(reading.source_time ?? reading.time));
    const plotted = type !== "set" && typeof value !== "string";
    const shownAge = reading.age_unknown ? `age unknown, arrived ${span(age)}` : span(age);
    const label = key.slice(folderOf(watched).length);
    return { key, label, value, unit, plotted, age: shownAge, doubt: doubt(reading, age, state), trend: watched.trends.get(key) ?? [] };
  });
  showRows("telemetry", [
    watched.isBehind && "This node has not caught up with these values. There may be later ones.",
    watched.incomplete?.length > 0 && `Values of ${watched.incomplete.join(", ")} may be missing here.`,
    ...tiles,
    values.length > VALUES_SHOWN && `Only the first ${VALUES_SHOWN} keys are shown. Type part of another.`,
    watched.values?.length === 0 && `This node holds nothing under ${folderOf(watched) || "any name"}${watched.part && ` with “${watched.part}” in its key`}`,
    watched.values?.length === 0 && watched.part && watched.name !== EVERY && `Choose “${EVERY}” to search them all.`,
  ], tile);
}

/** Why not to rely on a value, if there is a reason. It turns stale even if the node has gone quiet. */
function doubt({ type, quality, stale, stale_at: staleAt, conflicts, delayed, author, ...doubts }, age, state) {
  const { in_doubt: isInDoubt, others = [], elements_in_doubt: elements = [] } = doubts;
  const reasons = [
    (watched.isBehind || state === "lost") && "last known",
    isOutOfReach(author) && `${author} is out of reach`,
    ["bad", "uncertain"].includes(quality) && quality,
    delayed && `delayed: as it stood ${span(now() - Date.parse(delayed.as_of))} ago`,
    (isInDoubt || elements.length > 0) && "in doubt",
    others.length > 0 && `or ${others.map(worded).join(" or ")}`,
    elements.length > 0 && `${elements.join(", ")} may have been removed`,
    (stale || quality === "stale" || Date.parse(staleAt) <= now()) && "stale",
    conflicts && `also a ${conflicts.map((other) => other.type).join(" and a ")}`,
  ].filter(Boolean);
  const old = !staleAt && type === "register" && age > FRESH_MS;
  return reasons.length || old ? [...reasons, `${span(age)} old`].join(", ") : null;
}

const isOutOfReach = (author) =>
  author !== view.status.name && view.members.some(({ name, reachable }) => name === author && !reachable);

function worded(value) {
  if (Array.isArray(value)) return value.join(", ") || "none";
  return typeof value === "number" ? figure(value) : String(value);
}

function tile({ key, label, value, unit, plotted, age, doubt, trend }) {
  const plot = { type: "button", ariaLabel: legible(`Plot ${key}`), onclick: () => openTrend(key) };
  return element(doubt ? "li.tile.aged" : "li.tile",
    element("small", { title: legible(key) }, label),
    element(typeof value === "number" ? "strong.number" : "strong", { title: legible(value) }, worded(value), unit && element("small", ` ${unit}`)),
    plotted ? element("button.plot", plot, sparkline(trend)) : sparkline([]),
    doubt ? badge("warning", doubt) : element("small", `${age} ago${range(trend)}`));
}

/** A sparkline fills its box however little the value moved, so say how much that was. */
function range(trend) {
  const values = trend.map(({ value }) => Number(figure(value)));
  return values.length < 2 ? "" : ` · ${Math.min(...values)} to ${Math.max(...values)}`;
}

function sparkline(trend) {
  const shape = (tag) => document.createElementNS("http://www.w3.org/2000/svg", tag);
  const scaled = (numbers) => {
    const [low, high] = [Math.min(...numbers), Math.max(...numbers)];
    return numbers.map((number) => (high > low ? (number - low) / (high - low) : 0.5));
  };
  const xs = scaled(trend.map(({ time }) => Date.parse(time)));
  const ys = scaled(trend.map(({ value }) => value));
  const [svg, line] = [shape("svg"), shape("polyline")];
  svg.setAttribute("viewBox", "0 0 1 1");
  svg.setAttribute("preserveAspectRatio", "none");
  svg.setAttribute("aria-hidden", "true");
  line.setAttribute("points", xs.map((x, index) => `${x},${1 - ys[index]}`).join(" "));
  svg.append(line);
  return svg;
}
