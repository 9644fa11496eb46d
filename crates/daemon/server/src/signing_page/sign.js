// @ts-check
// Shows what a console asks to have signed, and signs that and nothing else.
//
// The console may be a captured node's. All that it can do here is to open the page with a request in its address,
// which is read once. Words that are not the draft's own give a signature that no node takes.
//
// Only the console can send the answer, and it may have been reloaded, left or closed meanwhile. So the page closes
// only once the console says that it has taken the answer, and otherwise says that it was not sent.

import { challengeOf, create, sign } from "./passkey.js";

/** For this long after the page comes into view, no touch counts. Whoever opened it chose the moment. */
const READING_MS = 1200;
/** A console that is there answers at once, unless the phone has put its tab to sleep. */
const TAKING_MS = 1500;
const NOT_SENT = "The console has not taken this. Go back to it, and unless it shows that it has, do it again. "
  + "If a turbine is NOT isolated, warn the crew by radio now.";

/** @typedef {{ title: string, words: string[], note: string, verb: string, work: () => Promise<unknown> }} Task */

/** @param {string} id */
const byId = (id) => /** @type {HTMLElement} */ (document.getElementById(id));
const agree = /** @type {HTMLButtonElement} */ (byId("agree"));

/**
 * Spells out invisible and reordering characters, with which one name could pose as another.
 * @param {string} text
 */
const legible = (text) => text.replace(/[\p{Cc}\p{Cf}\p{Zl}\p{Zp}]/gu, (it) => `\\u{${it.codePointAt(0)?.toString(16)}}`);

/**
 * @param {string} fragment
 * @returns {Promise<Task | null>}
 */
async function taskIn(fragment) {
  const { draft, words, name, full_name } = JSON.parse(decodeURIComponent(fragment));
  const areTexts = (/** @type {unknown} */ all) =>
    Array.isArray(all) && all.length > 0 && all.every((it) => typeof it === "string");
  if (typeof draft === "string" && /^[0-9a-f]{64}$/.test(draft) && areTexts(words)) {
    // Before the touch, since some browsers ask for a passkey only straight after one.
    const challenge = await challengeOf(draft, words);
    const note = "These words are what you sign, whatever the console showed.";
    return { title: "Read, then sign", words, note, verb: "Sign", work: () => sign(challenge) };
  }
  if (!areTexts([name, full_name])) return null;
  return {
    title: "New passkey",
    words: [`Make a passkey for ${full_name} (${name}).`],
    note: "It signs nothing until it is enrolled. Until then, go on using the one that you have.",
    verb: "Make it",
    work: () => create({ name, full_name }),
  };
}

/** @type {number | undefined} */
let timer;
let readAt = Infinity;

function startReading() {
  clearTimeout(timer);
  agree.disabled = true;
  readAt = document.hidden ? Infinity : performance.now() + READING_MS;
  if (!document.hidden) timer = setTimeout(() => (agree.disabled = false), READING_MS);
}

/** @param {unknown} answer */
function handOver(answer) {
  byId("buttons").hidden = true;
  byId("note").textContent = "Handing it to the console…";
  const giveUp = setTimeout(() => {
    byId("title").textContent = "NOT sent";
    Object.assign(byId("note"), { textContent: NOT_SENT, className: "failed" }).scrollIntoView({ block: "nearest" });
  }, TAKING_MS);
  addEventListener("message", ({ source, data }) => {
    if (source !== opener || data !== "taken") return;
    clearTimeout(giveUp);
    close();
  });
  // A signature and a public key are no secrets, and the page does not know the fleet's addresses.
  opener?.postMessage(answer, "*");
}

/** @param {Task} task */
function offer({ title, words, note, verb, work }) {
  const line = (/** @type {string} */ text) => Object.assign(document.createElement("li"), { textContent: legible(text) });
  byId("title").textContent = title;
  byId("words").replaceChildren(...words.map(line));
  byId("note").textContent = note;
  byId("buttons").hidden = false;
  byId("cancel").onclick = () => close();
  agree.textContent = verb;

  // A click is dated by when the finger lifts, and what counts is when it landed.
  let landedAt = 0;
  addEventListener("pointerdown", (event) => (landedAt = event.timeStamp));
  agree.onclick = async (event) => {
    if (event.detail > 0 && landedAt < readAt) return;
    agree.disabled = true;
    try {
      handOver(await work());
    } catch (error) {
      byId("note").textContent = `The passkey was not used, and nothing was sent (${/** @type {Error} */ (error).name}).`;
      agree.disabled = false;
    }
  };
  document.onvisibilitychange = startReading;
  startReading();
}

const task = self === top && opener ? await taskIn(location.hash.slice(1)).catch(() => null) : null;
if (task) offer(task);
else byId("note").textContent = "There is nothing to sign. A console opens this page when there is.";

navigator.serviceWorker?.register("worker.js").catch(console.info);
