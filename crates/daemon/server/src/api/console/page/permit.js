// A permit, to show or print.

import { byId, element, setText } from "./dom.js";
import { Problem, post, read } from "./node.js";
import { moment, msSince, now, trust, view } from "./view.js";
import { clock, permitTerms } from "./words.js";

/** The node holds its answer back until it has proved itself current, and the lockout's last change has a certificate. */
const ANSWER_MS_MAX = 60_000;
const BOARDING_WAIT_S = 50;
/** A permit that has been overtaken, or is lacking only because the node was behind, is asked for again after this long. */
const AGAIN_MS = 2000;

/** What was last asked for, so that a slow answer about another turbine is dropped. */
let asked = null;

/** With `locks`, which are signed drafts, the node hangs those first. Sending them again hangs none twice. */
export function openPermit({ id, turbine }, locks) {
  asked = { id, locks, permit: null, isShown: false, againAt: Infinity };
  setText("permit-title", `Permit for ${turbine}`);
  showWaiting();
  byId("permit-print").hidden = true;
  byId("permit-print").onclick = () => {
    showPermit(trust());
    if (asked.isShown) print();
  };
  byId("permit-close").onclick = () => byId("permit").close();
  byId("permit").showModal();
  ask(asked);
}

async function ask(self) {
  // Taken before the node answers, so that whatever happens after its answer differs from it.
  Object.assign(self, { againAt: Infinity, grounds: grounds(), retraction: lockoutAsked()?.retraction, at: moment() });
  try {
    const permit = await (self.locks
      ? post(`lockouts/${self.id}/boarding?proof_wait=${BOARDING_WAIT_S}`, { locks: self.locks }, undefined, ANSWER_MS_MAX)
      : read(`lockouts/${self.id}/permit`, { stale: false }, ANSWER_MS_MAX));
    if (asked !== self) return;
    self.permit = permit;
    showPermit(trust());
  } catch (error) {
    const why = error instanceof Problem ? error.message : "the node does not answer";
    if (!(error instanceof Problem) || error.status === 503) self.againAt = performance.now() + AGAIN_MS;
    if (asked !== self) return;
    if (error.code === "not_certified") showWaiting();
    else byId("permit-body").replaceChildren(element("p.problem", `No permit: ${why.replace(/\.$/, "")}. Do NOT board.`));
  }
}

function showWaiting() {
  const awaited = asked.locks ? "the turbine's word, your lock and the fleet's signature" : "the fleet's signature";
  byId("permit-body").replaceChildren(element("p.hint", `Waiting for ${awaited}… Do not board yet.`));
}

function draw(permit) {
  byId("permit-body").replaceChildren(
    element("p", element("strong", `Board by ${clock(permit.board_by, 0)}, or check again.`),
      ` Checked ${clock(permit.checked, 0)} at ${view.status.name}.`),
    // As an image, an SVG document can run nothing.
    element("img", { src: `data:image/svg+xml,${encodeURIComponent(permit.svg)}`, alt: "The permit's QR code" }),
    ...permitTerms(permit).map((line) => element("p", line)),
    element("p.notice", permit.notice));
  byId("permit-print").hidden = false;
}

/** A permit is on the screen only while the page knows that it stands. */
export function showPermit({ current }) {
  if (!byId("permit").open) return;
  if (current && performance.now() > asked.againAt) ask(asked);
  const { permit, isShown } = asked;
  // The node may answer before the page has read the change that the permit is for.
  if (!permit || (current && !isShown && view.ledger.position < permit.position)) return;
  // The word and the lock that a boarding has waited for are no change since its permit. A NOT isolated is.
  if (asked.locks && !isShown && lockoutAsked()?.retraction === asked.retraction) asked.grounds = grounds();
  const why = objection(permit, current);
  if (!why) {
    if (!isShown) draw(permit);
    asked.isShown = true;
    return;
  }
  Object.assign(asked, { permit: null, isShown: false, againAt: performance.now() + AGAIN_MS });
  byId("permit-print").hidden = true;
  // Nobody has seen this permit, so there is nothing to take back. The next one is on its way.
  if (current && !isShown && hasChanged(permit)) showWaiting();
  else byId("permit-body").replaceChildren(element("p.problem", `No permit: ${why}. Do NOT board on it.`));
}

const hasChanged = (permit) => asked.grounds !== grounds() || isOvertaken(permit);

function objection(permit, current) {
  if (!current) return "this view is old";
  const obstacle = view.ledger.obstacles?.[permit.turbine];
  if (obstacle) return obstacle.detail.replace(/\.$/, "");
  if (hasChanged(permit)) return `${permit.turbine} has changed since this permit was given`;
  return msSince(asked.at) > Date.parse(permit.board_by) - Date.parse(permit.checked) && "its time to board has passed";
}

const lockoutAsked = () => view.ledger.lockouts.find(({ id }) => id === asked.id);

/** All that the page knows of the lockout, and whose word it rests on. */
function grounds() {
  const lockout = lockoutAsked();
  const state = view.ledger.isolation_states?.[lockout?.turbine];
  return JSON.stringify([lockout, state?.rests_on, state?.plant_heard, state?.warning]);
}

function isOvertaken({ turbine, crew, people, position, proved_dead: provedDead }) {
  if (provedDead && now() > Date.parse(provedDead.until)) return true;
  const { safe_to_board } = view.ledger;
  if (view.ledger.position < position) return false;
  const { dispatch, locks = [] } = lockoutAsked() ?? {};
  // A permit lists no lock of another crew's.
  const isOfCrew = (person) => view.register?.people.some((it) => it.name === person && it.crew === crew);
  const locked = locks.map(({ person }) => person);
  const hasSameLocks = people.every((it) => locked.includes(it)) && locked.filter(isOfCrew).every((it) => people.includes(it));
  return !safe_to_board.includes(turbine) || dispatch?.crew !== crew || !hasSameLocks;
}
