// Signs in, then keeps the view fresh and the page drawn from it.

import { showAlarms } from "./alarms.js";
import { showAnnunciator, startAnnunciator } from "./annunciator.js";
import { byId, setText } from "./dom.js";
import { refreshHealth, showFleet } from "./fleet.js";
import { isolation, lockOut } from "./forms.js";
import { doubtAbout, refreshMore, showAllBeside, showLockouts, showMore } from "./lockouts.js";
import { startMap } from "./map.js";
import { showMine } from "./mine.js";
import { refreshMuster, showMuster, startMuster } from "./muster.js";
import { complaint, read, session } from "./node.js";
import { keepChecker, keepRoster } from "./offline.js";
import { showOrder, showPending } from "./order.js";
import { showPermit } from "./permit.js";
import { propose, sendAgain, showCaution } from "./propose.js";
import { openRecord } from "./record.js";
import { showRegister } from "./register.js";
import { refreshReports } from "./reports.js";
import { refreshRequests, showRequests } from "./requests.js";
import { lockOutGroup, stopWork } from "./stops.js";
import { isShown, offerTab, onTabChange, showTabs } from "./tabs.js";
import { refreshTelemetry, showTelemetry, watch } from "./telemetry.js";
import { refreshTrend } from "./trend.js";
import { keep, refreshLockouts, refreshMembers, refreshOrder, refreshRegister, trust, view } from "./view.js";
import { refreshWhatIf } from "./what-if.js";

/** Alarms first: if a later panel fails to draw, the page still says how far to trust it. */
const PANELS = [showAlarms, showAnnunciator, showPermit, showCaution, showMore, () => showRequests(sendAgain), showRegister, showMuster];
/** These are drawn only while their tab is shown. */
const TABS = { work: [showMine, showLockouts, showPending], fleet: [showFleet], telemetry: [showTelemetry], record: [showOrder] };

function draw() {
  const trusted = trust();
  for (const show of PANELS) show(trusted);
  for (const [tab, panels] of Object.entries(TABS)) if (isShown(tab)) for (const show of panels) show(trusted);
  showTabs();
}

let keptEpoch = null;

async function keepNewRoster() {
  if (view.status.epoch !== keptEpoch) keptEpoch = await keepRoster();
}

async function signIn() {
  try {
    view.who = await read("whoami");
    const [{ reason }] = await Promise.allSettled([refreshLockouts(), refreshRegister()]);
    if (!view.status) throw reason;
  } catch (error) {
    byId("sign-in").hidden = false;
    // The browser sends no header with other characters.
    const canBeSent = /^[ -~]*$/.test(session.token());
    return setText("sign-in-problem", canBeSent ? complaint(error) : "That is not a token: it has characters that no token has.");
  }
  const [{ name, role }, node] = [view.who, view.status.name];
  setText("node-name", node);
  setText("who", `${name} · ${role}`);
  const mayPropose = role === "operator" || role === "person";
  document.body.classList.toggle("read-only", !mayPropose);
  byId("sign-in").remove();
  byId("console").hidden = false;

  byId("sign-out").onclick = () => session.end();
  byId("open-record").onclick = openRecord;
  byId("show-all").onclick = () => document.body.classList.add("sees-all");
  byId("turbine").oninput = () => {
    showAllBeside(null);
    draw();
  };
  startMap((turbine) => {
    byId("turbine").value = turbine;
    byId("turbine").oninput();
  });
  byId("find-member").oninput = document.onvisibilitychange = draw;
  byId("watched").onchange = byId("find-key").oninput = () => watch(byId("watched").value);
  byId("what-if").oninput = () => setText("what-if-answer", "");
  byId("ask").onsubmit = (event) => {
    event.preventDefault();
    if (!mayPropose) return;
    showAllBeside(byId("turbine").value.trim());
    propose(lockOut(byId("turbine").value.trim()));
  };
  byId("stop-work").onclick = () => propose(stopWork());
  byId("lock-out-group").onclick = () => propose(lockOutGroup());
  byId("not-isolated").onclick = () => {
    const turbine = byId("turbine").value.trim();
    const form = isolation({ turbine }, false);
    if (byId("ask").reportValidity()) propose({ ...form, caution: doubtAbout(turbine) + form.caution });
  };

  for (const tab of Object.keys(TABS)) offerTab(tab);
  onTabChange(draw);
  startAnnunciator(draw);
  startMuster(draw);
  watch(node);
  keep(refreshLockouts, 1000, draw);
  keep(refreshMore, 1000, draw);
  keep(refreshRequests, 1000, draw);
  keep(refreshReports, 1000, draw);
  keep(refreshTrend, 1000, () => {});
  keep(refreshOrder, 1000, draw);
  keep(refreshRegister, 1000, draw);
  keep(refreshMuster, 2000, draw);
  keep(() => isShown("fleet") && refreshHealth(), 3000, draw);
  keep(refreshMembers, 2000, draw);
  keep(() => isShown("fleet") && refreshWhatIf(), 1000, () => {});
  keep(() => isShown("telemetry") && refreshTelemetry(), 1000, draw);
  keep(keepNewRoster, 5000, draw);
  keepChecker().catch(console.info);
  setInterval(draw, 500);
  draw();
}

byId("sign-in").onsubmit = (event) => {
  event.preventDefault();
  session.begin(byId("token").value.trim());
  signIn();
};

// The demo's link carries a token after the #, which browsers never send.
const linked = new URLSearchParams(location.hash.slice(1)).get("token");
if (linked) {
  session.begin(linked);
  history.replaceState(null, "", location.pathname);
}
if (session.token()) signIn();
else byId("sign-in").hidden = false;
setText("sign-in-problem", session.whyEnded());
