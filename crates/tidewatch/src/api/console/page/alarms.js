// The state and the alarms at the top of the page: one alarm for each cause, and none when all is well.

import { badge, button, byId, element, setText, showList } from "./dom.js";
import { view } from "./view.js";
import { count, someOf, span } from "./words.js";

/** A margin under this share of all weight is thin. */
const THIN_MARGIN = 0.05;

const STATES = {
  live: { kind: "normal", word: "Live" },
  lost: { kind: "danger", word: "No contact", cause: "This page has lost its node." },
  isolated: { kind: "danger", word: "Cut off", cause: "This node is cut off from the fleet." },
  catching_up: { kind: "warning", word: "Catching up", cause: "This node is catching up." },
};

const RISKS = {
  not_isolated: { kind: "danger", several: "People may be on turbines that are not known to be isolated." },
  isolation_unknown: { kind: "danger", several: "People may be on turbines whose isolation is unknown." },
  unheeded: { kind: "danger", several: "Turbines were said to be NOT isolated, and that did not count." },
  stray_lock: { kind: "danger", several: "People have locks on turbines that they were not sent to." },
  held: { kind: "danger", several: "People may be on turbines since before a refounding." },
  vessel_dark: { kind: "warning", several: "People are recorded on turbines, and their vessels are dark." },
  overdue: { kind: "warning", several: "Work is overdue." },
};

export const howOld = ({ age }) => (age === null ? "of unknown age" : `${span(age)} old`);

export function showAlarms(trust) {
  const { kind, word } = STATES[trust.state];
  showList(byId("state"), [word], () => badge(kind, word));
  document.title = `${view.status.name}: ${word} · Tidewatch`;
  document.body.classList.toggle("old", !trust.current);

  // Who is in reach is part of an old view, and what a cut explains is not raised a second time.
  const alarms = [
    !trust.current && oldView(trust),
    ...peopleAtRisk(trust),
    trust.current && outOfReach(),
    diskFailure(),
    wrongClock(),
    equivocation(),
  ];
  showList(byId("alarms"), alarms.filter(Boolean), ({ kind, headline, detail, aged, endedBy }) =>
    element(`li.${kind}`,
      element("strong", headline),
      // Kept out of the item, so that a screen reader is not interrupted every second.
      aged && element("strong", { id: "view-age", ariaLive: "off" }),
      element("span", detail),
      endedBy && button("Acknowledge", "Acknowledge", () => {
        for (const key of endedBy) localStorage.setItem(key, true);
      })));
  if (!trust.current) setText("view-age", `Its view is ${howOld(trust)}.`);

  // A dialog lies above all that.
  const dangers = alarms.filter((alarm) => alarm?.kind === "danger").map(({ headline }) => headline);
  for (const list of document.querySelectorAll("dialog .dangers")) {
    showList(list, dangers, (headline) => element("li", headline));
  }
}

function oldView({ state }) {
  const [{ kind, cause }, { standing }] = [STATES[state], view.status];
  const headline = standing === "active" ? cause : `This node was ${standing}, and the fleet no longer answers it.`;
  const upgrade = view.status.must_upgrade ? ` It must be upgraded: ${view.status.must_upgrade}.` : "";
  return { kind, headline, aged: true, detail: `Any turbine may be locked out, with a crew aboard.${upgrade}` };
}

/** To a node that is cut off, every vessel seems dark. An alarm of any other kind is shown in the node's words. */
function peopleAtRisk({ current }) {
  return [...new Set([...Object.keys(RISKS), ...view.alarms.map(({ kind }) => kind)])].map((risk) => {
    const { kind = "warning", several } = RISKS[risk] ?? {};
    const raised = view.alarms.filter((alarm) => alarm.kind === risk && (current || risk !== "vessel_dark"));
    const who = ({ turbine, crew, people }) => `${turbine} (${people.join(", ") || (crew ? `crew ${crew}` : "no crew")})`;
    return raised.length > 0 && {
      kind,
      headline: raised.length > 1 && several ? several : raised[0].detail,
      detail: someOf(raised.filter(({ turbine }) => turbine).map(who)),
    };
  });
}

function diskFailure() {
  const detail = view.status.disk_failure;
  return detail && { kind: "danger", headline: "This node can save nothing, so it takes no proposals.", detail };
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
    detail: "The proof is under Members.",
  };
}
