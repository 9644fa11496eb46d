// A permit, to show or print.
//
// The sheet stays open while things change. So whatever it says of a lock, and of why there is no permit, is worked
// out from the page's view each time that it is drawn. A signed lock is sent once, and never again unasked.

import { byId, element, setText, showList } from "./dom.js";
import { Problem, post, read } from "./node.js";
import { withoutLocks } from "./outcome.js";
import { doubtedHere, reportOn } from "./reports.js";
import { unlockedPart } from "./stops.js";
import { me, moment, msSince, now, trust, view } from "./view.js";
import { clock, permitTerms, someOf } from "./words.js";

/** The node holds its answer back until it has proved itself current, and the lockout's last change has a certificate. */
const ANSWER_MS_MAX = 60_000;
const BOARDING_WAIT_S = 50;
/** While the view has nothing against a permit, one that was overtaken or refused is asked for again after this long. */
const AGAIN_MS = 2000;

/** What was last asked for, so that a slow answer about another turbine is dropped. */
let asked = null;

/** Someone who could board needs their own lock on the permit. Anyone else is shown the crew's permit. */
export function openPermit(lockout) {
  const { name, role, crew } = me() ?? {};
  open(lockout, role === "technician" || (crew && crew === lockout.dispatch?.crew) ? name : undefined);
  showPermit(trust());
}

/** Has the node hang a signed lock, and shows the permit. It fails with the node's answer. */
export async function boardWith(lockout, person, lock) {
  const self = open(lockout, person);
  self.isBoarding = true;
  const answered = ask(self, () => post(`lockouts/${self.id}/boarding?proof_wait=${BOARDING_WAIT_S}`, { locks: [lock] }, undefined, ANSWER_MS_MAX));
  showPermit(trust());
  const error = await answered;
  if (error) throw error;
}

function open({ id, turbine }, person) {
  asked = { id, turbine, person, permit: null, isShown: false, againAt: 0 };
  setText("permit-title", `Permit for ${turbine}`);
  byId("permit-print").onclick = () => {
    showPermit(trust());
    if (asked.isShown) print();
  };
  byId("permit-close").onclick = () => byId("permit").close();
  byId("permit").showModal();
  return asked;
}

/** Gives the error, if there is one. */
async function ask(self, request) {
  // Taken before the node answers, so that whatever happens after its answer differs from it.
  Object.assign(self, { againAt: Infinity, grounds: grounds(), retraction: lockoutAsked()?.retraction, at: moment() });
  try {
    self.permit = await request();
  } catch (error) {
    const why = error instanceof Problem ? withoutLocks(error.message) : "the node does not answer";
    if (self.isBoarding) self.failure = `At ${clock(now(), now())}, boarding failed: ${why}. This page will not send your signature again.`;
    else self.why = error.code === "not_certified" ? null : why;
    Object.assign(self, { isBoarding: false, againAt: performance.now() + AGAIN_MS });
    return error;
  } finally {
    showPermit(trust());
  }
}

function say(...lines) {
  byId("permit-print").hidden = true;
  showList(byId("permit-body"), lines.filter(([, text]) => text), ([look, text]) => element(look, text));
}

function showWaiting() {
  if (!asked.isBoarding) return say(["p.hint", "Waiting for the fleet's signature… Do not board yet."]);
  say(["p", "Signed. Waiting for the turbine's word, your lock and the fleet's signature… Do not board yet."],
    ["p.hint", "Closing this does not call it off. The next screen can."]);
}

function showNone(why, current) {
  say(["p.problem", `No permit: ${why.replace(/\.$/, "")}. Do NOT board.`], ["p.own-lock", aboutTheLock(current)],
    ["p.hint", asked.failure], ["p.hint", asked.wasVoided && `${asked.turbine} has changed since the last permit, which is void.`]);
}

function draw(permit) {
  const whom = permit.people.length > 0 ? `Only for ${someOf(permit.people)}.` : "Not without your own lock on.";
  byId("permit-body").replaceChildren(
    element("p", element("strong", `Board by ${clock(permit.board_by, 0)}, or check again. ${whom}`),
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
  const { id, permit, isShown, isBoarding } = asked;
  if (ownLock()) asked.hasHadLock = true;
  // The node may answer before the page has read the change that the permit is for.
  if (permit ? current && !isShown && view.ledger.position < permit.position : isBoarding) return showWaiting();
  // The word and the lock that a boarding has waited for are no change since its permit. A NOT isolated is.
  if (isBoarding && lockoutAsked()?.retraction === asked.retraction) asked.grounds = grounds();
  asked.isBoarding = false;
  const hindrance = current ? hindranceInView() : "this view is old";
  if (permit) {
    const [isChanged, isLate] = [hasChanged(permit), msSince(asked.at) > Date.parse(permit.board_by) - Date.parse(permit.checked)];
    if (!hindrance && !isChanged && !isLate) {
      if (!isShown) draw(permit);
      return void Object.assign(asked, { isShown: true, why: null, failure: null, wasVoided: false });
    }
    // If nobody has seen this permit, there is nothing to take back. The next one is on its way.
    const why = isChanged ? isShown && "the page is asking for a new one" : isLate && "its time to board has passed";
    Object.assign(asked, { permit: null, isShown: false, why, wasVoided: isShown && isChanged, againAt: performance.now() + AGAIN_MS });
  }
  if (hindrance) asked.why = null;
  else if (performance.now() > asked.againAt) ask(asked, () => read(`lockouts/${id}/permit`, { stale: false }, ANSWER_MS_MAX));
  if (hindrance || asked.why) showNone(hindrance || asked.why, current);
  else showWaiting();
}

/** What a current view has against a permit, the gravest first. */
function hindranceInView() {
  const [lockout, { person, turbine }] = [lockoutAsked(), asked];
  if (!lockout) return "this lockout has ended";
  const { isolation_states: states, obstacles, safe_to_board: safe } = view.ledger;
  const [state, obstacle, doubted] = [states?.[turbine], obstacles?.[turbine], doubtedHere(lockout)];
  if (state?.state === "not_isolated") return reportOn(lockout)?.sentence ?? state.detail;
  if (doubted) return `you have said that ${doubted} is NOT isolated`;
  if (obstacle) return obstacle.detail;
  if (!lockout.dispatch) return unlockedPart(lockout)?.detail ?? "no crew has been sent";
  if (!safe.includes(turbine)) return state?.state === "unknown" ? state.detail : `${turbine} is not safe to board`;
  if (!person) return null;
  if (!ownLock() || isComingOff()) return `a permit needs ${whose("your lock")} on`;
  const { crew } = view.register.people.find(({ name }) => name === person) ?? {};
  return crew !== lockout.dispatch.crew && `${person} is not of crew ${lockout.dispatch.crew}, which was sent here`;
}

const whose = (own) => (asked.person === view.who.name ? own : `${asked.person}'s lock`);
const ownLock = () => lockoutAsked()?.locks.find(({ person }) => person === asked.person);
const isComingOff = () => view.pending.some(({ kind, lock }) => kind === "lock_off" && lock === ownLock().id);

function aboutTheLock(current) {
  const [{ id, person, hasHadLock }, lock] = [asked, whose("Your lock")];
  if (!person) return null;
  if (ownLock() && isComingOff()) return `${lock} is coming off. Do NOT go back up.`;
  if (ownLock()) return `${lock} ${current ? "is still on" : "was on when last seen"}. Take it off once you have left.`;
  if (view.pending.some((it) => it.kind === "lock_on" && it.lockout === id && it.person === person)) return `${lock} is pending, and may yet go on.`;
  if (!current) return `${lock} is not known to be on.`;
  return `${lock} is ${hasHadLock ? "off" : "not on"}.`;
}

const hasChanged = (permit) => asked.grounds !== grounds() || isOvertaken(permit);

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
