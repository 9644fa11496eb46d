// @ts-check
// The register's turbines, where they stand. It needs no tiles and no network.
//
// All the turbines in one state are one SVG path, so thousands are drawn again in a millisecond or two.

import { byId, legible, setText } from "./dom.js";

/** @typedef {"free" | "unknown" | "locked" | "occupied" | "danger"} Look */
/** @typedef {{ name: string, latitude: number, longitude: number }} Turbine */
/** @typedef {{ name: string, x: number, y: number }} Point In kilometres east and south, or in pixels. */

const KM_PER_DEGREE = 111.2;
const MARGIN_PX = 30;
const PICK_PX = 14;
const LABELS_MAX = 150;
/** So that a lone turbine still has a sea around it. */
const SPAN_KM_MIN = 5;
const PX_PER_KM_MAX = 2000;

const circle = (/** @type {number} */ r) => `m${-r},0a${r},${r} 0 1,0 ${2 * r},0a${r},${r} 0 1,0 ${-2 * r},0`;
/** Each has a shape of its own, as well as a colour. The later lie on top, and get their labels first. */
const SHAPES = {
  free: "m-1.5,-1.5h3v3h-3z",
  unknown: "m-1.5,-1.5h3v3h-3z",
  locked: "m-4,-4h8v8h-8z",
  occupied: circle(5),
  danger: "m0,-8l8,14h-16z",
};

const svg = /** @type {Element} */ (byId("map"));

/** @type {{ turbines: Turbine[], points: Point[], looks: Map<string, Look>, rest: Look, sought?: string }} */
let scene = { turbines: [], points: [], looks: new Map(), rest: "unknown" };
/** @type {{ x: number, y: number, pxPerKm: number } | null} The middle of the map. Null follows the turbines that are locked out. */
let camera = null;

/** @param {Turbine[]} turbines */
function project(turbines) {
  const [{ latitude: north, longitude: east }] = turbines;
  const squeeze = Math.cos((north * Math.PI) / 180);
  const degreesEast = (/** @type {number} */ longitude) => ((longitude - east + 540) % 360) - 180;
  return turbines.map(({ name, latitude, longitude }) =>
    ({ name, x: degreesEast(longitude) * squeeze * KM_PER_DEGREE, y: (north - latitude) * KM_PER_DEGREE }));
}

/** @param {Point[]} points */
function fit(points) {
  const extent = (/** @type {number[]} */ all) => [Math.min(...all), Math.max(...all)];
  const [[left, right], [top, bottom]] = [extent(points.map(({ x }) => x)), extent(points.map(({ y }) => y))];
  const fits = (/** @type {number} */ px, /** @type {number} */ km) => Math.max(1, px) / Math.max(km, SPAN_KM_MIN);
  const pxPerKm = Math.min(fits(svg.clientWidth - 3 * MARGIN_PX, right - left), fits(svg.clientHeight - 2 * MARGIN_PX, bottom - top));
  return { x: (left + right) / 2, y: (top + bottom) / 2, pxPerKm };
}

function lens() {
  const atWork = camera ? [] : scene.points.filter(({ name }) => scene.looks.has(name) || name === scene.sought);
  return camera ?? fit(atWork.length > 0 ? atWork : scene.points);
}

/** @returns {Point[]} Those in view, in pixels. */
function onScreen() {
  const [{ x, y, pxPerKm }, { clientWidth: width, clientHeight: height }] = [lens(), svg];
  return scene.points
    .map((it) => ({ name: it.name, x: Math.round(width / 2 + (it.x - x) * pxPerKm), y: Math.round(height / 2 + (it.y - y) * pxPerKm) }))
    .filter((it) => it.x >= 0 && it.y >= 0 && it.x <= width && it.y <= height);
}

/** @type {(tag: string, attributes: Record<string, string | number>, text?: string) => Element} */
function shape(tag, attributes, text) {
  const made = document.createElementNS("http://www.w3.org/2000/svg", tag);
  for (const [name, value] of Object.entries(attributes)) made.setAttribute(name, String(value));
  if (text) made.textContent = legible(text);
  return made;
}

function draw() {
  if (scene.points.length === 0 || svg.clientWidth === 0) return;
  const points = onScreen();
  const byLook = Object.keys(SHAPES).map((look) => points.filter(({ name }) => (scene.looks.get(name) ?? scene.rest) === look));
  const paths = Object.entries(SHAPES).map(([look, outline], at) =>
    shape("path", { class: look, d: byLook[at].map(({ x, y }) => `M${x},${y}${outline}`).join("") }));
  const sought = points.filter(({ name }) => name === scene.sought);
  // Turbines with no lockout are named only once they are few.
  const named = byLook.toReversed().flat().filter(({ name }) => points.length <= LABELS_MAX || scene.looks.has(name));
  const ring = sought.map(({ x, y }) => shape("circle", { class: "sought", cx: x, cy: y, r: 13 }));
  svg.replaceChildren(...paths, ...ring, ...labels([...sought, ...named], points), ...scaleBar());
}

/**
 * As many as fit without covering each other, or a turbine that is locked out.
 * @type {(wanted: Point[], all: Point[]) => Element[]}
 */
function labels(wanted, all) {
  const cell = (/** @type {number} */ x, /** @type {number} */ y) => `${Math.floor(x / 8)} ${Math.floor(y / 8)}`;
  const taken = new Set(all.filter(({ name }) => scene.looks.has(name)).map(({ x, y }) => cell(x, y)));
  const made = [];
  for (const { name, x, y } of wanted) {
    const cells = [...Array(name.length + 1).keys()].flatMap((at) => [-4, 4].map((up) => cell(x + 10 + 7 * at, y + up)));
    const isClear = x + 10 + 7 * name.length < svg.clientWidth && cells.every((it) => !taken.has(it));
    if (!isClear && (name !== scene.sought || made.length > 0)) continue;
    for (const it of cells) taken.add(it);
    if (made.push(shape("text", { x: x + 10, y: y + 4 }, name)) === LABELS_MAX) break;
  }
  return made;
}

function scaleBar() {
  const [{ pxPerKm }, bottom] = [lens(), svg.clientHeight - 10];
  const power = 10 ** Math.floor(Math.log10(100 / pxPerKm));
  const km = [5, 2, 1].map((it) => it * power).find((it) => it * pxPerKm <= 100) ?? power;
  const words = `${km < 1 ? `${Math.round(km * 1000)} m` : `${km} km`} · north is up`;
  return [shape("path", { class: "scale", d: `M10,${bottom - 4}v4h${km * pxPerKm}v-4` }), shape("text", { x: 16 + km * pxPerKm, y: bottom }, words)];
}

/** @type {(factor: number, aboutX?: number, aboutY?: number) => void} About a point, in pixels from the middle. */
function zoom(factor, aboutX = 0, aboutY = 0) {
  const { x, y, pxPerKm: before } = lens();
  const pxPerKm = Math.min(PX_PER_KM_MAX, Math.max(0.01, before * factor));
  const shift = 1 / before - 1 / pxPerKm;
  camera = { x: x + aboutX * shift, y: y + aboutY * shift, pxPerKm };
  draw();
}

/** @param {(turbine: string) => void} pick */
export function startMap(pick) {
  const surface = /** @type {SVGElement} */ (svg);
  const within = (/** @type {MouseEvent} */ { clientX, clientY }) => {
    const { left, top } = svg.getBoundingClientRect();
    return [clientX - left, clientY - top];
  };
  let draggedPx = 0;
  surface.onpointerdown = ({ pointerId }) => {
    draggedPx = 0;
    svg.setPointerCapture(pointerId);
  };
  surface.onpointermove = ({ buttons, movementX, movementY }) => {
    if (buttons !== 1 || (draggedPx += Math.hypot(movementX, movementY)) < 4) return;
    const { x, y, pxPerKm } = lens();
    camera = { x: x - movementX / pxPerKm, y: y - movementY / pxPerKm, pxPerKm };
    draw();
  };
  surface.onclick = (event) => {
    const [x, y] = within(event);
    const distance = (/** @type {Point} */ it) => Math.hypot(it.x - x, it.y - y);
    const [nearest] = onScreen().filter((it) => distance(it) <= PICK_PX).sort((a, b) => distance(a) - distance(b));
    if (draggedPx < 4) pick(nearest?.name ?? "");
  };
  surface.addEventListener("wheel", (event) => {
    event.preventDefault();
    const [x, y] = within(event);
    zoom(event.deltaY < 0 ? 1.25 : 0.8, x - svg.clientWidth / 2, y - svg.clientHeight / 2);
  }, { passive: false });
  const aim = (/** @type {typeof camera} */ at) => {
    camera = at;
    draw();
  };
  const buttons = { "map-in": () => zoom(2), "map-out": () => zoom(0.5), "map-work": () => aim(null), "map-all": () => aim(fit(scene.points)) };
  for (const [id, work] of Object.entries(buttons)) {
    /** @type {HTMLElement} */ (byId(id)).onclick = work;
  }
  new ResizeObserver(draw).observe(svg);
}

/**
 * Only a current view may draw a turbine as having no lockout.
 * @param {Turbine[]} turbines
 * @param {{ looks: Map<string, Look>, current: boolean, sought?: string }} state
 */
export function showMap(turbines, { looks, current, sought }) {
  /** @type {HTMLElement} */ (byId("map-panel")).hidden = turbines.length === 0;
  if (turbines.length === 0) return;
  const isNewlySought = sought !== scene.sought;
  scene = { turbines, points: turbines === scene.turbines ? scene.points : project(turbines), looks, rest: current ? "free" : "unknown", sought };
  const target = scene.points.find(({ name }) => name === sought);
  if (camera && target && isNewlySought && !onScreen().some(({ name }) => name === sought)) camera = { ...camera, x: target.x, y: target.y };
  svg.classList.toggle("old", !current);
  setText("map-rest", current ? "no lockout" : "UNKNOWN: this view is old");
  draw();
}
