// One key's history, plotted: its mean, the band from least to greatest, and its gaps. The line joins only
// buckets in which every reading was good.

import { byId, element, legible, setText } from "./dom.js";
import { complaint, download, read, readText } from "./node.js";
import { now, trust } from "./view.js";
import { clock, count, figure, span } from "./words.js";

/* global uPlot */

const HEIGHT = 280;
const BUCKETS = 240;
/** Of the axis's font, in pixels. */
const DIGIT_WIDTH = 7;
/** A node reads its history from the disk, and a day of a whole fleet's is gigabytes. */
const ANSWER_MS_MAX = 120_000;

let plot = null;
/** What was last asked for, so that a slow answer to an earlier question is dropped. */
let asked = null;
/** When the next bucket is worth reading. */
let againAt = Infinity;

export function openTrend(key) {
  setText("trend-title", key);
  const begin = () => {
    plot?.destroy();
    plot = null;
    setText("trend-note", "Reading the history…");
    load(key);
  };
  byId("trend-span").onchange = begin;
  byId("trend-close").onclick = () => byId("trend").close();
  byId("trend").showModal();
  begin();
}

export async function refreshTrend() {
  if (byId("trend").open && performance.now() > againAt) await load(asked.key);
}

async function load(key) {
  againAt = Infinity;
  const spanS = Number(byId("trend-span").value);
  const bucketS = Math.ceil(spanS / BUCKETS);
  const toS = Math.ceil(now() / 1000 / bucketS) * bucketS;
  const [from, to] = [toS - spanS, toS].map((seconds) => new Date(seconds * 1000).toISOString());
  // The span ends now, so nothing is written after it. A gap still reaches back as far as any reading came late.
  const query = (asked = { key, from, to, bucket_s: bucketS, late_s: 0 });
  byId("trend-csv").onclick = () =>
    readText("observed/trend", { ...query, format: "csv" }, ANSWER_MS_MAX)
      .then((text) => download(`${key.replaceAll(/\W/g, "-")}.csv`, text), fail);
  try {
    const trend = await read("observed/trend", query, ANSWER_MS_MAX);
    if (asked === query) draw(trend);
  } catch (error) {
    if (asked === query) fail(error);
  }
  if (asked === query) againAt = performance.now() + bucketS * 1000;
}

const fail = (error) => setText("trend-note", `The history could not be read${plot ? ", so this plot is old" : ""}. ${complaint(error)}`);

function draw({ buckets, units, bucket_s: bucketS, incomplete = [] }) {
  const total = (field) => buckets.reduce((sum, bucket) => sum + Number(bucket[field]), 0);
  setText("trend-note", [
    `${count(total("count"), "reading")}, in buckets of ${bucketS} s, as of ${clock(now(), now())}.`,
    !trust().current && "This node is not current, so there may be others.",
    incomplete.length > 0 && `Readings of ${incomplete.join(", ")} may be missing.`,
    total("gap") && `History is missing where it is hatched, for ${span(total("gap") * bucketS * 1000)} in all. So is any earlier reading that was sent only then.`,
    total("bad") && `${count(total("bad"), "bad or stale reading")} ${total("bad") === 1 ? "is" : "are"} left out.`,
    total("uncertain") && `${count(total("uncertain"), "reading")} ${total("uncertain") === 1 ? "is" : "are"} uncertain, and drawn as rings.`,
    units.length > 1 && `The unit changed (${units.map((unit) => unit || "none").join(", ")}), so the numbers can't be compared.`,
  ].filter(Boolean).join(" "));

  const [ink, faint, line, warning] = ["ink", "faint", "line", "warning"].map(colour);
  const axis = { stroke: faint, grid: { stroke: line, width: 1 }, ticks: { stroke: line } };
  const value = (_, number) => (number == null ? "--" : figure(number));
  const edge = (label) => ({ label, value, stroke: faint, width: 0, points: { show: false } });
  const times = buckets.map(({ time }) => Date.parse(time) / 1000);
  const breaks = lineBreaks(buckets);
  // uPlot draws a line across an undefined, and breaks it at a null.
  const numbers = ["mean", "min", "max"].map((field) =>
    buckets.map((bucket, at) => (isInDoubt(bucket) ? null : bucket[field] ?? (breaks[at] ? null : undefined))));
  const doubted = ["min", "max"].map((field) => buckets.map((bucket) => (isInDoubt(bucket) ? bucket[field] : null)));
  const ring = (label) => ({ label, value, stroke: warning, paths: () => null, points: { show: true, size: 7 } });
  const utc = (seconds) => new Date(seconds * 1000).toISOString().replace("T", " ");
  const ticks = (_, splits) => splits.map((seconds) => utc(seconds).slice(bucketS > 360 ? 5 : 11, 16));
  plot?.destroy();
  plot = new uPlot({
    width: byId("trend-plot").clientWidth,
    height: HEIGHT,
    tzDate: (seconds) => uPlot.tzDate(new Date(seconds * 1000), "Etc/UTC"),
    series: [{ label: "UTC", value: (_, seconds) => (seconds ? utc(seconds).slice(0, 19) : "--") },
      { label: "Mean", value, stroke: ink, points: { show: true, size: 3, fill: ink } }, edge("Least"), edge("Greatest"),
      ring("In doubt, from"), ring("to")],
    bands: [{ series: [3, 2], fill: line }],
    axes: [{ ...axis, space: 90, values: ticks }, {
      ...axis,
      values: (_, splits) => splits.map(figure),
      size: (_, labels) => 24 + DIGIT_WIDTH * Math.max(4, ...(labels ?? []).map(({ length }) => length)),
      label: units.length === 1 ? legible(units[0]) : undefined,
    }],
    // The readout is of one bucket, its time too.
    cursor: { dataIdx: (_chart, _series, at) => nearestFilled(buckets, at) },
    hooks: { draw: [(chart) => hatchGaps(chart, buckets, bucketS, warning)] },
  }, [times, ...numbers, ...doubted], byId("trend-plot"));
}

const isInDoubt = ({ bad, uncertain }) => bad > 0 || uncertain > 0;

function nearestFilled(buckets, at) {
  const distance = (other) => (buckets[other].count ? Math.abs(other - at) : Infinity);
  return buckets.reduce((best, _, other) => (distance(other) < distance(best) ? other : best), at);
}

/** The line stops at a gap, at a bad reading, and where the source was quiet for twice its usual time. */
function lineBreaks(buckets) {
  const filled = buckets.flatMap(({ count }, at) => (count ? [at] : []));
  const steps = filled.slice(1).map((at, before) => at - filled[before]);
  const usual = steps.toSorted((a, b) => a - b)[(steps.length - 1) >> 1];
  const breaks = buckets.map(() => true);
  steps.forEach((step, before) => {
    const [from, to] = [filled[before] + 1, filled[before + 1]];
    const isWhole = buckets.slice(from, to).every(({ gap, bad }) => !gap && !bad);
    if (isWhole && step <= 2 * usual) breaks.fill(false, from, to);
  });
  return breaks;
}

function hatchGaps(chart, buckets, bucketS, stroke) {
  const { ctx, bbox: { left, top, width, height }, data: [times] } = chart;
  const x = (seconds) => Math.min(left + width, Math.max(left, chart.valToPos(seconds, "x", true)));
  const [gaps, lines] = [new Path2D(), new Path2D()];
  times.forEach((time, at) => buckets[at].gap && gaps.rect(x(time), top, x(time + bucketS) - x(time), height));
  for (let start = left - height; start < left + width; start += 10 * devicePixelRatio) {
    lines.moveTo(start, top + height);
    lines.lineTo(start + height, top);
  }
  ctx.save();
  ctx.clip(gaps);
  Object.assign(ctx, { strokeStyle: stroke, lineWidth: devicePixelRatio, globalAlpha: 0.6 }).stroke(lines);
  ctx.restore();
}

/** A canvas knows nothing of the page's variables, so have the page work one out. */
function colour(name) {
  const sample = byId("trend").appendChild(element("i"));
  sample.style.color = `var(--${name})`;
  const { color } = getComputedStyle(sample);
  sample.remove();
  return color;
}
