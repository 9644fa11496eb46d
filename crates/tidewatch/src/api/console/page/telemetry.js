// One member's observed values, each with its age, its quality and its trend.

import { badge, byId, element, legible, showList, showRows } from "./dom.js";
import { read } from "./node.js";
import { openTrend } from "./trend.js";
import { now, view } from "./view.js";
import { span } from "./words.js";

const VALUES_SHOWN = 12;
const TREND_POINTS_MAX = 60;
/** Older than this, a value that has no limit of its own is marked as old. */
const FRESH_MS = 30_000;
/** A node holds back a plain read until it can vouch for it. */
const VOUCH_MS_MAX = 3000;

/** `trends` holds, for each key, the numbers seen since this member was chosen. */
let watched = null;

export function watch(name) {
  watched = { name, prefix: `${name}/${byId("find-key").value.trim()}`, values: null, trends: new Map() };
  byId("watched").value = name;
}

export async function refreshTelemetry() {
  const asked = watched;
  const { prefix } = asked;
  // A node is live before its telemetry has caught up, and may have an old disk's until then.
  const vouched = view.status.observed_caught_up
    && await read("observed", { prefix, stale: false }, VOUCH_MS_MAX).catch(console.info);
  const { values } = vouched || await read("observed", { prefix });
  Object.assign(asked, { values, isBehind: !vouched });
  for (const { key, value, time } of values.slice(0, VALUES_SHOWN)) {
    const trend = asked.trends.get(key) ?? [];
    if (typeof value !== "number" || trend.at(-1)?.time === time) continue;
    asked.trends.set(key, [...trend, { time, value }].slice(-TREND_POINTS_MAX));
  }
}

export function showTelemetry() {
  const names = ["fleet", ...view.members.map(({ name }) => name)];
  showList(byId("watched"), names, (name) =>
    element("option", { value: name, selected: name === watched.name }, name));

  const values = watched.values ?? [];
  const tiles = values.slice(0, VALUES_SHOWN).map((reading) => {
    const { key, type, value, unit } = reading;
    const age = now() - Math.min(Date.parse(reading.time), Date.parse(reading.source_time ?? reading.time));
    const plotted = type !== "set" && typeof value !== "string";
    return { key, value, unit, plotted, age: span(age), doubt: doubt(reading, age), trend: watched.trends.get(key) ?? [] };
  });
  showRows("telemetry", [
    watched.isBehind && "This node has not caught up with these values. There may be later ones.",
    ...tiles,
    values.length > VALUES_SHOWN && `Only the first ${VALUES_SHOWN} keys are shown. Type the start of another.`,
    watched.values?.length === 0 && `This node holds nothing under ${watched.prefix}`,
  ], tile);
}

/** Why not to rely on a value, if there is a reason. It turns stale even if the node has gone quiet. */
function doubt({ type, quality, stale, stale_at: staleAt, conflicts }, age) {
  const reasons = [
    watched.isBehind && "last known",
    ["bad", "uncertain"].includes(quality) && quality,
    (stale || Date.parse(staleAt) <= now()) && "stale",
    conflicts && `also a ${conflicts.map((other) => other.type).join(" and a ")}`,
  ].filter(Boolean);
  const old = !staleAt && type === "register" && age > FRESH_MS;
  return reasons.length || old ? [...reasons, `${span(age)} old`].join(", ") : null;
}

function tile({ key, value, unit, plotted, age, doubt, trend }) {
  const shown = Array.isArray(value) ? value.join(", ") || "none" : String(value);
  const plot = { type: "button", ariaLabel: legible(`Plot ${key}`), onclick: () => openTrend(key) };
  return element(doubt ? "li.tile.aged" : "li.tile",
    element("small", { title: legible(key) }, key.slice(key.indexOf("/") + 1)),
    element("strong", { title: legible(shown) }, shown, unit && element("small", ` ${unit}`)),
    plotted ? element("button.plot", plot, sparkline(trend)) : sparkline([]),
    doubt ? badge("warning", doubt) : element("small", `${age} ago${range(trend)}`));
}

/** A sparkline fills its box however little the value moved, so say how much that was. */
function range(trend) {
  const values = trend.map(({ value }) => Number(value.toPrecision(4)));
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
