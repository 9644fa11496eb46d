// The state and the alarms at the top of the page: one alarm for each cause, and none when all is well.
//
// No alarm is cut short, and those about people come first. They stay in view while they leave room to work. When
// they don't, they scroll with the page, and a line that names each kind stays in their place.

import { badge, button, byId, element, setText, showList } from "./dom.js";
import { propose } from "./propose.js";
import { reportOn } from "./reports.js";
import { failedRequests } from "./requests.js";
import { resume, stopBanners } from "./stops.js";
import { view } from "./view.js";
import { area, count, someOf, span } from "./words.js";

/** A margin under this share of all weight is thin. */
const THIN_MARGIN = 0.05;
/** Of the screen's height. */
const PINNED_SHARE_MAX = 0.3;
/** Of more alarms that have ended, a banner names only the turbines. */
const ENDED_NAMED = 3;
/** The rows of the lockouts have the rest. */
const REPORTS_NAMED = 3;

const STATES = {
  live: { kind: "normal", word: "Live" },
  lost: { kind: "danger", word: "No contact", cause: "This page has lost its node." },
  isolated: { kind: "danger", word: "Cut off", cause: "This node is cut off from the fleet." },
  catching_up: { kind: "warning", word: "Catching up", cause: "This node is catching up." },
};
const NO_VIEW = { kind: "danger", word: "No view", cause: "This node answers, but gives no view. It still takes NOT isolated." };
const stateOf = ({ state, answers }) => (answers ? NO_VIEW : STATES[state]);

const RISKS = {
  not_isolated: { kind: "danger", mark: "Not isolated", several: "People may be on turbines that are not known to be isolated." },
  isolation_unknown: { kind: "danger", mark: "Isolation unknown", several: "People may be on turbines whose isolation is unknown." },
  unheeded: { kind: "danger", mark: "Said to be NOT isolated", several: "Turbines were said to be NOT isolated, and that did not count." },
  mass_bar: { kind: "danger", mark: "Barred by one node", several: "Some nodes have each barred many turbines of other platforms." },
  work_stopped: { kind: "danger", mark: "Work stopped" },
  stop_refused: { kind: "danger", mark: "Stop of work refused", several: "WORK IS NOT STOPPED where that was asked for. Stop work again." },
  stray_lock: { kind: "danger", mark: "Stray lock", several: "People have locks on turbines that they were not sent to." },
  held: { kind: "danger", mark: "Held", several: "People may be on turbines since before a refounding." },
  vessel_dark: { kind: "warning", mark: "Vessel not heard", several: "People are recorded on turbines, and their vessels are not heard." },
  overdue: { kind: "warning", mark: "Overdue", several: "Work is overdue." },
};

/** An alarm of a kind that this page does not know is shown in the node's words. */
export const riskOf = ({ kind }) => RISKS[kind] ?? { kind: "warning", mark: kind.replaceAll("_", " ") };

const UNSURE = {
  kind: "warning",
  brief: "Alarms may be missing",
  headline: "Alarms about people may be missing.",
  detail: "This node can't yet tell who is silent.",
};

export const howOld = ({ age }) => (age === null ? "of unknown age" : `${span(age)} old`);

export function showAlarms(trust) {
  const isUnsure = trust.current && !view.areAlarmsCurrent;
  const { kind, word } = isUnsure ? { kind: "warning", word: "Live, alarms unknown" } : stateOf(trust);
  showList(byId("state"), [word], () => badge(kind, word));
  document.title = `${view.status.name}: ${word} · Tidewatch`;
  document.body.classList.toggle("old", !trust.current);

  // Who is in reach is part of an old view, and what a cut explains is not raised a second time.
  const alarms = [
    ...peopleAtRisk(),
    endedUnseen(),
    ...stopBanners(),
    unheardWord(),
    !trust.current && oldView(trust),
    isUnsure && UNSURE,
    trust.current && outOfReach(),
    diskFailure(),
    wrongClock(),
    equivocation(),
  ].filter(Boolean);
  showList(byId("alarms"), alarms, ({ kind, headline, detail, aged, endedBy, stop }) =>
    element(`li.${kind}`,
      element("strong", headline),
      // Kept out of the item, so that a screen reader is not interrupted every second.
      aged && element("strong", { id: "view-age", ariaLive: "off" }),
      element("span", detail),
      stop && !stop.pending && element("span.resume.operator", button("Resume…", `Resume work in ${area(stop.group)}`, () => propose(resume(stop)))),
      endedBy && button("Acknowledge", "Acknowledge", () => {
        for (const key of endedBy) localStorage.setItem(key, true);
      })));
  if (!trust.current) setText("view-age", `Its view is ${howOld(trust)}.`);

  // The list of requests may be scrolled out of view too.
  const failed = failedRequests().filter(({ isRetraction }) => !isRetraction);
  const news = failed.length > 0 ? [{ brief: `See what became of your ${count(failed.length, "request")}` }] : [];
  const isCrowded = news.length > 0 || byId("alarms").offsetHeight > innerHeight * PINNED_SHARE_MAX;
  const summary = (some) => [...new Set(some.map(({ brief, headline }) => brief ?? headline))].join(" · ");
  const red = alarms.filter(({ kind }) => kind === "danger");
  document.body.classList.toggle("crowded", isCrowded);
  Object.assign(byId("alarm-summary"), { hidden: !isCrowded, className: red.length > 0 ? "danger" : "warning" });
  setText("alarm-summary", summary([...alarms, ...news]));

  // A dialog lies above all that.
  const dangers = isCrowded && red.length > 0 ? [summary(red)] : red.map(({ headline }) => headline);
  for (const list of document.querySelectorAll("dialog .dangers")) {
    showList(list, dangers, (headline) => element("li", headline));
  }
}

function oldView(trust) {
  const [{ kind, word, cause }, { standing }] = [stateOf(trust), view.status];
  const headline = standing === "active" ? cause : `This node was ${standing}, and the fleet no longer answers it.`;
  const upgrade = view.status.must_upgrade ? ` It must be upgraded: ${view.status.must_upgrade}.` : "";
  return { kind, brief: word, headline, aged: true, detail: `Any turbine may be locked out, with a crew aboard.${upgrade}` };
}

function peopleAtRisk() {
  return [...new Set([...Object.keys(RISKS), ...view.alarms.map(({ kind }) => kind)])].map((risk) => {
    const { kind, mark, several } = riskOf({ kind: risk });
    const raised = view.alarms.filter((alarm) => alarm.kind === risk && !alarm.stop);
    const turbines = [...new Set(raised.map(({ turbine }) => turbine))];
    const who = ({ turbine, crew, people }) => `${turbine} (${people.join(", ") || (crew ? `crew ${crew}` : "no crew")})`;
    return raised.length > 0 && {
      kind,
      brief: `${mark}: ${turbines.length > 2 ? count(turbines.length, "turbine") : turbines.join(", ")}`,
      headline: several && raised.some(({ detail }) => detail !== raised[0].detail) ? several : raised[0].detail,
      detail: risk === "stop_refused" ? turbines.join(", ") : raised.filter(({ turbine }) => turbine).map(who).join(", ") + (risk === "not_isolated" ? reports(turbines) : ""),
    };
  });
}

/** The reasons that were given, and which part of a group was found live. */
function reports(turbines) {
  const all = view.ledger.lockouts.filter(({ turbine }) => turbines.includes(turbine)).map((it) => [it.turbine, reportOn(it)]);
  const telling = all.filter(([, report]) => report?.addsToTheAlarm).slice(0, REPORTS_NAMED);
  return telling.map(([turbine, { sentence }]) => `. ${turbines.length > 1 ? `${turbine}: ` : ""}${sentence}`).join("");
}

/** The board has no trace of an alarm that is over, and a reloaded page makes no sound. */
function endedUnseen() {
  const unseen = view.raised.filter((it) => it.ended_at && it.needs_acknowledgement);
  const turbines = [...new Set(unseen.map(({ turbine }) => turbine))];
  return unseen.length > 0 && {
    kind: "danger",
    brief: `Not acknowledged: ${turbines.length > 2 ? count(turbines.length, "turbine") : turbines.join(", ")}`,
    headline: `Nobody has acknowledged ${unseen.length > 1 ? `${unseen.length} alarms that have` : "an alarm that has"} ended. See Alarms.`,
    detail: unseen.length > ENDED_NAMED ? `${someOf(turbines)}.` : unseen.map(({ summary }) => summary).join(" "),
  };
}

function unheardWord() {
  const failed = failedRequests().filter(({ isRetraction }) => isRetraction);
  return failed.length > 0 && {
    kind: "danger",
    brief: "Your NOT isolated may not count",
    headline: "Your NOT isolated may not count. Warn the crew by radio.",
    detail: failed.map(({ words, outcome: [, word] }) => `${words}: ${word}.`).join(" "),
  };
}

function diskFailure() {
  const detail = view.status.disk_failure;
  return detail && { kind: "danger", brief: "This node can save nothing", headline: "This node can save nothing, so it takes no proposals.", detail };
}

function wrongClock() {
  const detail = view.status.clock_alarm;
  return detail && { kind: "warning", headline: "This node's clock differs from the fleet's time.", detail };
}

function outOfReach() {
  const { reachable, needed, total } = view.status.weight;
  const dark = view.members.filter(({ status, reachable }) => status === "active" && !reachable);
  const thin = reachable - needed < total * THIN_MARGIN;
  // Vessels go dark in the ordinary course of their work.
  if (dark.length === 0 || (!thin && dark.every(({ vessel }) => vessel))) return null;
  return {
    kind: thin ? "warning" : "advice",
    headline: `${count(dark.length, "member")} out of reach${thin ? ", and the margin is thin" : ""}.`,
    detail: `${someOf(dark.map(({ name }) => name))}.`,
  };
}

const acknowledgement = (name) => `acknowledged ${view.status.fleet} ${name}`;

/** A proof is for ever, so its alarm ends when someone at this screen has seen it. */
function equivocation() {
  const names = view.equivocations
    .filter(({ expelled }) => expelled)
    .map(({ member }) => member)
    .filter((name) => !localStorage.getItem(acknowledgement(name)));
  return names.length > 0 && {
    kind: "advice",
    endedBy: names.map(acknowledgement),
    headline: `${someOf(names)} signed two conflicting messages and lost the vote.`,
    detail: "The proof is in the Fleet tab.",
  };
}
