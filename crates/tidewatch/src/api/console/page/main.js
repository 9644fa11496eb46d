// Signs in, then keeps the view fresh and the page drawn from it.

import { showAlarms } from "./alarms.js";
import { byId, setText } from "./dom.js";
import { showFleet } from "./fleet.js";
import { lockOut } from "./forms.js";
import { refreshMore, showLockouts, showMore } from "./lockouts.js";
import { Problem, read, session } from "./node.js";
import { keepChecker, keepRoster } from "./offline.js";
import { showOrder, showPending } from "./order.js";
import { showPermit } from "./permit.js";
import { propose } from "./propose.js";
import { openRecord } from "./record.js";
import { showRegister } from "./register.js";
import { refreshTelemetry, showTelemetry, watch } from "./telemetry.js";
import { keep, refreshLockouts, refreshMembers, refreshOrder, refreshRegister, trust, view } from "./view.js";
import { refreshWhatIf } from "./what-if.js";

function draw() {
  const trusted = trust();
  // Alarms first: if a later panel fails to draw, the page still says how far to trust it.
  for (const show of [showAlarms, showPermit, showLockouts, showMore, showPending, showOrder, showRegister, showFleet, showTelemetry]) {
    show(trusted);
  }
}

let keptEpoch = null;

async function keepNewRoster() {
  if (view.status.epoch !== keptEpoch) keptEpoch = await keepRoster();
}

async function signIn() {
  try {
    view.who = await read("whoami");
    await Promise.all([refreshLockouts(), refreshRegister()]);
  } catch (error) {
    byId("sign-in").hidden = false;
    return setText("sign-in-problem", error instanceof Problem ? error.message : "The node does not answer.");
  }
  const [{ name, role }, node] = [view.who, view.status.name];
  setText("node-name", node);
  setText("who", `${name} · ${role}`);
  const mayPropose = role === "operator" || role === "person";
  document.body.classList.toggle("read-only", !mayPropose);
  byId("sign-in").remove();
  byId("console").hidden = false;

  byId("sign-out").onclick = session.end;
  byId("open-record").onclick = openRecord;
  byId("turbine").oninput = byId("find-member").oninput = document.onvisibilitychange = draw;
  byId("watched").onchange = byId("find-key").oninput = () => watch(byId("watched").value);
  byId("what-if").oninput = () => setText("what-if-answer", "");
  byId("ask").onsubmit = (event) => {
    event.preventDefault();
    if (mayPropose) propose(lockOut(byId("turbine").value.trim()));
  };

  watch(node);
  keep(refreshLockouts, 1000, draw);
  keep(refreshMore, 1000, draw);
  keep(refreshOrder, 1000, draw);
  keep(refreshRegister, 1000, draw);
  keep(refreshMembers, 2000, draw);
  keep(refreshWhatIf, 1000, () => {});
  keep(refreshTelemetry, 1000, draw);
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
