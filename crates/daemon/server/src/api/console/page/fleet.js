// The quorum margin, the chart of who is in reach, and the list of members.

import { badge, button, byId, element, legible, setText, showList, showRows } from "./dom.js";
import { download, read } from "./node.js";
import { showPaths } from "./paths.js";
import { openTab } from "./tabs.js";
import { watch } from "./telemetry.js";
import { now, view } from "./view.js";
import { ago, count } from "./words.js";

const MEMBERS_SHOWN = 25;
/** A larger fleet is drawn as bare cells, without names. */
const NAMED_MAX = 40;

/** By member, what it last said of its own machine. */
let health = new Map();

export async function refreshHealth() {
  health = new Map((await read("members/health")).members.map((it) => [it.name, it]));
}

function describeHealth({ release, disk_free_bytes: free, clock_lead_s: lead, uplinks, down_kbit: kbit, bridges, time }) {
  return [
    release,
    free !== null && `${(free / 1e9).toFixed(1)} GB free`,
    lead === 0 ? "clock right" : `clock ${Math.abs(lead)} s ${lead > 0 ? "fast" : "slow"}`,
    `${uplinks.join("+")} ${kbit} kbit/s`,
    count(bridges, "bridge"),
    `reported ${ago(now() - Date.parse(time))}`,
  ].filter(Boolean).join(" · ");
}

function describeThrift({ month, observed_periodic: periodic }) {
  const gb = (bytes) => `${(bytes / 1e9).toFixed(1)} GB`;
  const { used_bytes: used, forecast_bytes: forecast, budget_bytes: budget } = month;
  const verdict = budget ? `, ${forecast > budget ? "OVER" : "within"} its budget of ${gb(budget)}` : "";
  return [
    `${gb(used)} used this month, ${gb(forecast)} forecast${verdict}`,
    periodic && `the readings of ${periodic.members} come only every ${periodic.period_s} s, because of its ${periodic.why}`,
  ].filter(Boolean);
}

export function showFleet({ state }) {
  const { reachable, needed, total } = view.status.weight;
  const margin = reachable - needed;
  const verdict = margin >= 0 ? `${margin} to spare` : `${-margin} short of a quorum`;
  setText("fleet-note", `epoch ${view.status.epoch} · round ${view.status.round}`);
  setText("link", [describeLink(view.status.link), ...describeThrift(view.status)].join(" · "));
  showPaths(view.status.paths);
  showList(byId("margin"), [{ verdict, state, ...view.status.weight }], () =>
    element("span",
      element("strong", state === "lost" ? "Unknown" : verdict),
      `${state === "lost" ? "was" : "weight"} ${reachable} of ${total} in reach, ${needed} needed`));
  byId("gauge").classList.toggle("short", margin < 0);
  byId("gauge-reach").style.width = `${(100 * reachable) / total}%`;
  byId("gauge-needed").style.left = `${(100 * needed) / total}%`;

  const members = view.members.map((member) => ({ ...member, look: look(member, state) }));
  showChart(members.filter(({ status }) => status !== "removed"));
  showMembers(members);
}

function describeLink({ up, down, sent_kbit }) {
  const way = (name, it) => `${name} ${it.used_kbit} of ${it.capacity_kbit} kbit/s, queue ${it.queue_ms} ms`;
  const sent = Object.entries(sent_kbit)
    .filter(([, kbit]) => kbit > 0)
    .map(([name, kbit]) => `${name.replaceAll("_", " ")} ${kbit}`);
  return [way("Uplink", up), way("downlink", down), ...(sent.length ? [`sending ${sent.join(", ")}`] : [])].join(" · ");
}

function look({ name, status, reachable }, state) {
  if (status !== "active") return status;
  if (name === view.status.name) return "here";
  if (state === "lost") return "unknown";
  return reachable ? "reached" : "dark";
}

function showChart(members) {
  const [chart, named] = [byId("chart"), members.length <= NAMED_MAX];
  const dark = members.filter(({ look }) => look === "dark").length;
  chart.classList.toggle("named", named);
  chart.ariaLabel = `${members.length} members, ${dark} out of reach`;
  const cells = members.map(({ name, look, vessel }) => ({ name, look, vessel, named }));
  showList(chart, cells, ({ name, look, vessel }) =>
    element(`i.member.${look}.${vessel ? "vessel" : ""}`,
      { title: legible(name), onclick: () => showTelemetryOf(name) },
      named && element("span", name)));
}

function showTelemetryOf(name) {
  watch(name);
  openTab("telemetry");
}

/** Those who need attention come first. */
function showMembers(members) {
  const concernsOf = (name) => health.get(name)?.concerns ?? [];
  const rank = ({ name, look }) => ["expelled", "dark", "concerning", "here", "reached", "unknown", "removed"]
    .indexOf(concernsOf(name).length > 0 && look !== "dark" ? "concerning" : look);
  const asked = byId("find-member").value.trim().toLowerCase();
  const matching = members.filter(({ name }) => name.includes(asked) || health.get(name)?.report?.release === asked).sort((a, b) => rank(a) - rank(b));
  const hidden = matching.length - MEMBERS_SHOWN;
  const rows = matching.slice(0, MEMBERS_SHOWN).map(({ name, look, vessel, weight }) => {
    const report = health.get(name)?.report;
    const reported = report ? describeHealth(report) : health.has(name) && "no report yet";
    return { name, look, vessel, weight, reported, concerns: concernsOf(name), proven: Boolean(proofAgainst(name)) };
  });
  showRows("members", [...rows, hidden > 0 && `${hidden} more. Type a name or a release to find them.`, rows.length === 0 && "No such member."], row);
}

const proofAgainst = (name) => view.equivocations.find(({ member }) => member === name)?.proof;

const STANDINGS = {
  here: ["normal", "This node"],
  reached: ["normal", "In reach"],
  unknown: ["warning", "Unknown"],
  dark: ["warning", "Out of reach"],
  expelled: ["danger", "Expelled"],
  removed: ["normal", "Removed"],
};

function row({ name, look, vessel, weight, reported, concerns, proven }) {
  const save = () => download(`equivocation-${name}.json`, JSON.stringify(proofAgainst(name)));
  return element("li",
    element("span.what.inline",
      element("strong", name),
      element("small", `${vessel ? "vessel" : "platform"}, weight ${weight}`),
      reported && element("small", reported),
      element("span.marks", ...concerns.map((it) => badge("warning", it)))),
    proven && button("Proof", `Download the proof against ${name}`, save),
    badge(...STANDINGS[look]));
}
