// One member's observed values, each with its age and its trend.

import { badge, byId, element, legible, showList, showRows } from "./dom.js";
import { read } from "./node.js";
import { now, view } from "./view.js";
import { span } from "./words.js";

const VALUES_SHOWN = 12;
const TREND_POINTS_MAX = 60;
/** Older than this, a measurement is marked as old. */
const FRESH_MS = 30_000;

/** `trends` holds, for each key, the numbers seen since this member was chosen. */
let watched = null;

export function watch(name) {
  watched = { name, prefix: `${name}/${byId("find-key").value.trim()}`, values: null, trends: new Map() };
  byId("watched").value = name;
}

export async function refreshTelemetry() {
  const asked = watched;
  const { values } = await read("observed", { prefix: asked.prefix });
  asked.values = values;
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
  const tiles = values.slice(0, VALUES_SHOWN).map(({ key, type, value, time }) => {
    const age = now() - Date.parse(time);
    const old = type === "register" && age > FRESH_MS;
    return { key, value, old, age: span(age), trend: watched.trends.get(key) ?? [] };
  });
  showRows("telemetry", [
    ...tiles,
    values.length > VALUES_SHOWN && `Only the first ${VALUES_SHOWN} keys are shown. Type the start of another.`,
    watched.values?.length === 0 && `This node holds nothing under ${watched.prefix}`,
  ], tile);
}

function tile({ key, value, old, age, trend }) {
  const shown = Array.isArray(value) ? value.join(", ") || "none" : String(value);
  return element(old ? "li.tile.aged" : "li.tile",
    element("small", { title: legible(key) }, key.slice(key.indexOf("/") + 1)),
    element("strong", { title: legible(shown) }, shown),
    sparkline(trend),
    old ? badge("warning", `${age} old`) : element("small", `${age} ago${range(trend)}`));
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
