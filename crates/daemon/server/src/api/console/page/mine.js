// @ts-check
// The signed-in person's own turbine, and their next step. It is for a token that has the name of someone in the register.

import { badge, button, byId, element, showList } from "./dom.js";
import * as forms from "./forms.js";
import { boarding, standings } from "./lockouts.js";
import { sight } from "./muster.js";
import { openPermit } from "./permit.js";
import { propose } from "./propose.js";
import { heldLocks } from "./requests.js";
import { me, view } from "./view.js";

/** @typedef {import("./outcome.js").Answer} Answer */

/** @param {{ current: boolean }} trusted */
export function showMine({ current }) {
  const [person, { ledger, pending }] = [me(), /** @type {Answer} */ (view)];
  const isInACrew = Boolean(person?.crew) || person?.role === "technician";
  /** @type {HTMLElement} */ (byId("mine-panel")).hidden = !isInACrew;
  document.body.classList.toggle("technician", person?.role === "technician");
  if (!person || !isInACrew) return;

  const standingOf = standings(current);
  const cards = ledger.lockouts.flatMap((/** @type {Answer} */ lockout) => {
    const lock = lockout.locks.find((/** @type {Answer} */ it) => it.person === person.name);
    const isSent = Boolean(person.crew) && lockout.dispatch?.crew === person.crew;
    if (!lock && !isSent) return [];
    const isPending = pending.some((/** @type {Answer} */ it) =>
      (lock ? it.kind === "lock_off" && it.lock === lock.id : it.kind === "lock_on" && it.lockout === lockout.id && it.person === person.name));
    const isHeld = !lock && [...heldLocks.values()].some((it) => it.lockout === lockout.id && it.person === person.name);
    return [{ ...standingOf(lockout), lockout, lock, isSent, isPending: isPending || isHeld, person: person.name }];
  });
  const nowhere = current ? "You have no lock on, and your crew is not sent to any turbine." : "This view is old. It knows of no turbine of yours.";
  showList(byId("mine"), cards.length > 0 ? cards : [{ nowhere, person: person.name }], card);
}

/**
 * "Safe to board" is said only beside the person's own lock, since they need both.
 * @param {Answer} card
 * @returns {[step: string, first?: string]}
 */
function nextStep({ lock, isSent, isPending, isSafe, dispatch, obstacle, doubted, unlocked }) {
  if (doubted) return [`You have said that ${doubted} is NOT isolated, and the fleet may not have heard. Warn the crew by radio, and say it again.`, "not"];
  if (isPending) return [lock ? "Your lock is coming off. Do NOT go back up." : "Your lock is not on yet. Wait, and do NOT board."];
  if (obstacle?.stop) {
    return lock ? ["Work is stopped. Call your supervisor, and leave when it is safe to. Take your lock off once you have left.", "off"]
      : ["Work is stopped. Do NOT board. Say where you are.", "where"];
  }
  if (!lock && unlocked) return ["Do NOT board. Call your supervisor."];
  if (!lock) return ["Put your lock on before you step across. If you have finished here, say where you are.", "board"];
  if (!dispatch) return ["Your lock is on, but no crew has been sent here. Call your supervisor, or take your lock off.", "off"];
  if (!isSent) return ["Your lock is on, but your crew is not the one sent here. Leave, and take your lock off.", "off"];
  if (!isSafe) return ["Your lock is on. Do NOT board. If you are aboard, call your supervisor."];
  return ["Your lock is on. Check your permit, and board. Take your lock off once you have left.", "permit"];
}

/** @param {Answer} shown */
function card(shown) {
  const { nowhere, lockout, lock, isSent, isPending, isSafe, state, obstacle, doubted, report, unlocked, person } = shown;
  const where = button("Say where I am…", "Say where I am", () => sight([person]));
  if (nowhere) return element("li", element("p.step", nowhere), element("span.buttons.operator", where));
  const [step, first] = nextStep(shown);
  const mayBoard = isSafe && lock && isSent && !isPending;
  const offer = (/** @type {string} */ name, /** @type {string} */ label, /** @type {() => void} */ work) =>
    Object.assign(button(label, `${label.replace("…", "")}: ${lockout.turbine}`, work), { className: name === first ? "primary" : "" });
  return element("li",
    element("strong.turbine", lockout.turbine),
    element("span.marks",
      isSafe && !mayBoard ? badge("warning", "Not for you to board yet") : boarding(shown),
      state?.plant_heard === false && badge("warning", "NO PLANT IS HEARD"),
      state?.warning && Object.assign(badge("warning", "MAY BE RUNNING"), { title: state.detail })),
    (report || unlocked) && element("p", report?.sentence ?? unlocked.detail),
    element("p.step", step),
    element("span.buttons.operator",
      mayBoard && offer("permit", "My permit", () => openPermit(lockout)),
      !lock && !isPending && !obstacle?.stop && !doubted && !unlocked && offer("board", "Lock on and get my permit…", () => propose(forms.asOwn(forms.board(lockout), person))),
      !lock && !isPending && offer("on", "Put my lock on…", () => propose(forms.asOwn(forms.lockOn(lockout), person))),
      lock && offer("off", "Take my lock off…", () => propose(forms.lockOff(lockout, lock))),
      Object.assign(where, { className: first === "where" ? "primary" : "" }),
      offer("not", "It is NOT isolated…", () => propose(forms.isolation(lockout, false)))));
}
