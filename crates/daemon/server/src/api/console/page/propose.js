// One dialog takes a decision all the way: its form, the signatures on its draft, and its outcome.

import { badge, byId, element, setText, showList } from "./dom.js";
import { withdraw } from "./forms.js";
import { Problem, complaint, post, read } from "./node.js";
import { EXPIRED, HELD, isPutOff, isRefusal, isUnsaved, named, outcomeOf, retracts, tooLate, unknown, unsaved, warns, withWarning, withoutLocks } from "./outcome.js";
import { Declined, signDraft, signDraftHere } from "./passkeys.js";
import { forget, heldLocks, keyOfDraft, leaveToDialog, note } from "./requests.js";
import { LEASE_MS, hasExpired, isOverdue, moment, msSince, trust, view } from "./view.js";
import { showWhereabouts } from "./whereabouts.js";
import { allOf, headline, isCountersigned } from "./words.js";

const CUT_OFF = "This view is old. If the node saves this, it stays pending until the node is back with the fleet.";
const LOST = "This page has lost its node, so this may not be saved at all. Use another node.";
const REFERENCE = { name: "reference", label: "Work order (optional)", optional: true, range: { maxLength: 40 } };
/** Longer than a double tap takes. */
const READING_MS = 800;

const freshKey = () => crypto.getRandomValues(new Uint32Array(4)).join("-");
const pause = () => new Promise((resolve) => setTimeout(resolve, 500));

/** Stands for the dialog now open, so that a late answer can't land in another one. */
let opened = null;
leaveToDialog(() => (opened?.isShowing() ? opened.key : undefined));

let [guard, readAt] = [null, 0];

/** When the finger that is down landed, wherever that was. A click is dated by when it lifts. */
let landedAt = null;
addEventListener("pointerdown", (event) => (landedAt = event.timeStamp));
addEventListener("click", () => (landedAt = null));

// A busy page may get a touch only after the timer has run, so what counts is when the finger landed.
byId("proposal").addEventListener("click", (event) => {
  const isEarly = event.detail > 0 && (landedAt ?? event.timeStamp) < readAt;
  if (isEarly && event.target.matches("button:not(#dismiss)")) event.preventDefault();
}, { capture: true });

/** A button may have appeared just where a finger is about to land again. */
function guardAgainstSecondTap() {
  byId("proposal").classList.add("unread");
  readAt = performance.now() + READING_MS;
  clearTimeout(guard);
  guard = setTimeout(() => byId("proposal").classList.remove("unread"), READING_MS);
}

/** Gives one of the lesser buttons its work or, with none, takes it away. */
function offerAlso(id, work, label) {
  if (label) setText(id, label);
  byId(id).hidden = !work;
  byId(id).onclick = (event) => event.defaultPrevented || work();
}

export function open(fields) {
  const self = (opened = {
    isShowing: () => opened === self && byId("propose").open,
    tell(...outcome) {
      if (!self.isShowing() || self.told === String(outcome)) return;
      self.told = String(outcome);
      const [kind, word, sentence] = withWarning(self.wasEndedLate ? tooLate(outcome) : outcome, self.isRetraction || self.kind === "stop_work");
      byId("outcome").replaceChildren(element(`p.${kind}`, badge(kind, word), sentence));
      byId("dismiss").scrollIntoView({ block: "nearest" });
    },
    /** Tells how it ended. If the dialog is closed, that is left to the list of requests. */
    end(...outcome) {
      if (!self.isShowing()) return;
      self.offer();
      self.tell(...outcome);
      forget(self.key);
    },
    /** Gives the main button its label and its work or, with neither, takes it away. */
    offer(label, work) {
      if (!self.isShowing()) return;
      if (work && (!self.work || byId("confirm").disabled)) guardAgainstSecondTap();
      byId("confirm").hidden = byId("confirm").disabled = !work;
      byId("older").hidden = byId("end-draft").hidden = true;
      setText("confirm", label ?? "");
      self.work = work;
    },
  });
  byId("proposal").reset();
  byId("fields").replaceChildren(...fields.map(field));
  for (const id of ["outcome", "terms", "signing-for"]) byId(id).replaceChildren();
  byId("answers").disabled = byId("answers").hidden = byId("caution").hidden = false;
  byId("dismiss").onclick = () => byId("propose").close();
  byId("proposal").onsubmit = (event) => {
    event.preventDefault();
    byId("confirm").disabled = true;
    byId("dismiss").focus();
    self.work();
  };
  setText("dismiss", "Cancel");
  if (!byId("propose").open) byId("propose").showModal();
  return self;
}

function field({ name, label, options, type = "text", optional = type === "checkbox", range }) {
  const common = { id: name, required: !optional };
  const choices = options && [["", ""], ...options].map(([value, text]) => element("option", { value }, text));
  return element(`label.${type}`, label, choices
    ? element("select", common, ...choices)
    : element("input", { ...common, ...range, type, step: "any", autocomplete: "off", spellcheck: false }));
}

export const answersTo = (fields) =>
  Object.fromEntries(fields.map(({ name, type }) => [name, type === "checkbox" ? byId(name).checked : byId(name).value.trim()]));

/** Takes one of `forms.js`. */
export function propose({ fields = [], words, decision, caution, label = "Continue", handIn = undefined, needsReason = false, hasReference = false, isAskedAgain = false }) {
  const reasonField = { name: "reason", label: needsReason ? "Reason" : "Reason (optional)", optional: !needsReason };
  const asked = [...fields, ...(hasReference ? [REFERENCE] : []), reasonField];
  const self = open(asked);
  const answers = () => answersTo(asked);
  const ask = () => {
    setText("question", `${words(answers())}?`);
    self.offer(view.register ? label : words(answers()), confirm);
  };
  async function confirm() {
    const given = answers();
    byId("answers").disabled = true;
    try {
      const request = { ...(await decision(given)), reason: given.reason || undefined, reference: given.reference || undefined };
      self.words = words(given);
      if (self.isShowing()) {
        setText("question", self.words);
        setText("dismiss", "Close");
      }
      Object.assign(self, { key: freshKey(), isRetraction: retracts(request), kind: request.kind, request });
      note(self.key, { words: self.words, isRetraction: self.isRetraction, ...(self.isRetraction && { request }) });
      send(self, request);
    } catch (error) {
      self.correct("warning", "Not sent", error.message);
    }
  }
  self.correct = (...outcome) => {
    if (!self.isShowing()) return;
    byId("answers").disabled = false;
    self.tell(...outcome);
    ask();
  };

  byId("answers").oninput = ask;
  Object.assign(self, { caution, handIn });
  showCaution(trust());
  ask();
  // A repeated Enter must not confirm what has not been read.
  byId(fields[0]?.name ?? "dismiss").focus();
  // Its form was filled in the first time, so only the signature is left.
  if (isAskedAgain) {
    self.offer();
    confirm();
  }
}

/** The node may be lost or cut off while the form is open. */
export function showCaution({ current, state, answers }) {
  if (!opened?.caution) return;
  setText("caution", current || answers || opened.key ? opened.caution : `${opened.caution} ${state === "lost" ? LOST : CUT_OFF}`);
}

/** For a NOT isolated that the node has not confirmed, and whose dialog was closed. */
export function sendAgain(key, { words, request }) {
  const self = Object.assign(open([]), { key, words, request, isRetraction: true, kind: request.kind });
  setText("question", words);
  setText("dismiss", "Close");
  byId("caution").hidden = true;
  self.offer();
  note(key, { outcome: null });
  send(self, request, true);
}

/** Opens a draft that someone else began, for the next to sign. */
export function join(draft) {
  const self = Object.assign(open([]), { words: headline(draft), key: keyOfDraft(draft.id), isRetraction: retracts(draft) });
  setText("question", draft.kind === "handover" ? self.words : "Read, then sign");
  setText("dismiss", "Close");
  byId("dismiss").focus();
  gather(self, draft);
}

/**
 * The request and its key are fixed, so that sending it again is a repeat and not a second proposal. Once a try
 * has gone unanswered, a refusal settles nothing: the node may have lost the first since.
 */
async function send(self, request, isInDoubt = false) {
  const searched = view.ledger?.position;
  let draft;
  self.tell("normal", "Sending", "The node has yet to say that it has this.");
  try {
    draft = await post("drafts", request, self.key);
  } catch (error) {
    if (isRefusal(error)) {
      const isPending = view.pending.some(({ id }) => id === error.conflictsWith);
      const rival = isPending ? ". That is still pending: it is not agreed, and protects nobody yet." : "";
      if (!isInDoubt) {
        const refusal = ["refused", "Refused", named(error.message) + rival];
        conclude(self, refusal);
        // A slip in one field should not cost the others.
        return [400, 422].includes(error.status) && self.correct(...refusal);
      }
      self.offer();
      return self.tell(...unknown(`The first try may have been proposed. The repeat was refused: ${named(error.message)}.`));
    }
    isInDoubt ||= !isPutOff(error);
    self.offer("Send again", () => send(self, request, isInDoubt));
    note(self.key, { turbine: request.turbine, searched });
    if (isUnsaved(error)) return tellUnsaved(self, error);
    if (!isInDoubt) return self.tell("warning", "Not taken", named(error.message));
    return self.tell("warning", "Unknown", "The node did not confirm it, so it may or may not be saved. Sending again is safe.");
  }
  if (draft.decision) return follow(self, draft.renewal ?? draft.decision);
  note(self.key, { draft: draft.id, isUnsigned: true });
  if (self.isShowing()) gather(self, draft);
}

function conclude(self, outcome) {
  note(self.key, { outcome, isOver: true });
  self.end(...outcome);
}

function tellUnsaved(self, { message }) {
  note(self.key, { whyUnsaved: message });
  self.tell(...unsaved(message));
}

/** The node that alone can propose or end a draft, if that is another node. */
export function otherNodeOf({ via }) {
  const name = view.members[via]?.name;
  return name === view.status.name ? undefined : name;
}

/** All have signed, and the node says that the draft's own node has yet to answer. */
export const isOnItsWay = ({ needs }) => needs.some((it) => it.endsWith(" to receive these signatures"));

function stillNeeded(draft, isRetraction) {
  const signers = draft.signed_by.length > 0 ? `Signed by ${draft.signed_by.join(", ")}. ` : "";
  if (isOnItsWay(draft)) return ["pending", "Signed", `${signers}It is on its way to ${otherNodeOf(draft)}, which may have proposed it. Do not act on it yet.`];
  const where = !isCountersigned(draft) ? `, at ${view.status.name}` : signers ? ", at any node" : `. The first signs at ${view.status.name}`;
  const meanwhile = `${isRetraction ? "Do not count on it" : "Nothing is proposed"} until then.`;
  return [isRetraction ? "warning" : "pending", "To sign", `${signers}It needs ${allOf(draft.needs)}${where}. ${meanwhile}`];
}

/** Shows what is to be signed, until the last signer has done so here or on a phone of their own. */
async function gather(self, draft) {
  const [{ key, words, isRetraction }, began] = [self, moment()];
  let [isGone, isOutOfTouch, isSignatureInDoubt] = [false, false, false];
  /** Those begun here that have not failed. */
  let signings = 0;
  const isOpen = () => self.isShowing() && !draft.decision && !isGone;
  const tellNeeds = () => self.tell(...(heldLocks.has(key) ? HELD : stillNeeded(draft, isRetraction)));
  // Answers can cross, and signatures are only ever added.
  const take = (later) => {
    const isNews = later.decision || later.signed_by.length > draft.signed_by.length;
    if (!isOpen() || !(isNews || isOutOfTouch)) return;
    if (isNews) [draft, isSignatureInDoubt] = [later, false];
    isOutOfTouch = false;
    if (draft.decision) return follow(self, draft.renewal ?? draft.decision);
    if (isOnItsWay(draft)) self.offer();
    tellNeeds();
  };
  // Someone else may sign at any time. A draft does not outlive its node, but what it became does.
  async function miss(error) {
    if (!isOpen()) return;
    if (isUnsaved(error)) return tellUnsaved(self, error);
    if (error.status !== 404) {
      isOutOfTouch = true;
      return self.tell(...unknown("The node does not say whether it has been proposed."));
    }
    isGone = true;
    self.offer();
    self.tell(...unknown("The node no longer has this draft, and it may have been proposed."));
    const record = await read("decisions", { key }).catch(() => null);
    if (record) follow(self, record.id);
  }
  async function endDraft() {
    self.isToEnd = true;
    try {
      const last = await post(`drafts/${draft.id}/withdrawal`);
      if (draft.decision) return;
      isGone = true;
      heldLocks.delete(key);
      if (last.decision) return follow(self, last.decision);
      const remedy = last.to_withdraw ? "end it there too, or withdraw it here" : "end it there too";
      const others = last.signed_by.length ? ` A try at another node still stands: ${remedy}.` : "";
      conclude(self, ["normal", "Ended", `Nothing was proposed, and nobody can sign this draft now.${others}`]);
      if (last.to_withdraw) self.offer("Withdraw other tries…", () => propose(withdraw(last.to_withdraw, words)));
    } catch (error) {
      if (isOpen()) self.tell("warning", "Not ended", `It may still be signed. ${complaint(error)}`);
    }
  }
  /** The node has this signature only for as long as one request lasts, so the end of that request settles it. */
  async function handIn(signature) {
    heldLocks.set(key, { ...self.request, callOff: endDraft });
    self.offer();
    if (self.isShowing()) offerAlso("end-draft", endDraft, "Call it off");
    tellNeeds();
    const error = await self.handIn(self.request, draft, signature).then(() => null, (it) => it);
    // A request that was not answered may still be at work in the node, so its draft is ended.
    const isAnswered = !error || error instanceof Problem;
    const last = isGone ? null : await (isAnswered ? read(`drafts/${draft.id}`) : post(`drafts/${draft.id}/withdrawal`)).catch(() => null);
    heldLocks.delete(key);
    if (isGone || draft.decision) return;
    isGone = true;
    if (last?.decision) return follow(self, last.decision);
    if (last) return conclude(self, ["refused", "No lock", `This put no lock on, and will not: ${named(withoutLocks(complaint(error)))}`]);
    self.offer();
    self.tell(...unknown("The node did not say whether your lock goes on."));
  }
  const domain = view.register?.domain;
  const signHere = domain && !draft.needs_signing_page && (() => signDraftHere(domain, draft));
  function offerSigning() {
    if (heldLocks.has(key) || isOnItsWay(draft)) return;
    const isPinned = Boolean(draft.signing_origin);
    self.offer("Sign with passkey", () => sign(isPinned || !signHere ? () => signDraft(draft) : signHere));
    offerAlso("older", isPinned && signHere && (() => sign(signHere)));
    offerAlso("end-draft", draft.signed_by.length > 0 && !otherNodeOf(draft) && endDraft, "End this draft");
  }
  async function sign(askPhone) {
    signings++;
    self.isToEnd = false;
    try {
      const signature = await askPhone();
      note(key, { words, isRetraction, draft: draft.id, isUnsigned: false });
      if (self.handIn) await handIn(signature);
      else take(await post(`drafts/${draft.id}/signatures`, signature));
    } catch (error) {
      signings--;
      isSignatureInDoubt ||= !(error instanceof Declined || isRefusal(error) || isPutOff(error));
      if (error.status === 404) return miss(error);
      const refusal = ["refused", "Not signed", named(error.message)];
      if (!self.isShowing() && !isSignatureInDoubt) note(key, { outcome: refusal, isOver: draft.signed_by.length === 0 });
      if (!isOpen()) return;
      if (isUnsaved(error)) tellUnsaved(self, error);
      else if (!isSignatureInDoubt) self.tell(...refusal);
      else self.tell("warning", "Unknown", "The node did not confirm a signature, but may have it. Signing again is safe.");
    }
    if (isOpen()) offerSigning();
  }

  byId("answers").hidden = byId("answers").disabled = byId("caution").hidden = true;
  showList(byId("terms"), draft.words, (sentence) => element("li", sentence));
  self.offer();
  tellNeeds();
  // Controllers may not sign for people until they have been shown where those were last heard.
  let shown = null;
  const isForOthers = ["override", "end_hold"].includes(draft.kind);
  while (isOpen()) {
    if (isForOthers) {
      const old = shown && { ...shown, current: false };
      shown = await read(`lockouts/${encodeURIComponent(draft.turbine)}`, {}, LEASE_MS).catch(() => old);
      if (shown && isOpen()) showWhereabouts("signing-for", shown);
    }
    const isInformed = !isForOthers || shown !== null;
    if (isOpen() && !isRetraction && !isOutOfTouch && !isSignatureInDoubt && !isOnItsWay(draft) && !heldLocks.has(key) && hasExpired(draft, msSince(began))) {
      self.offer();
      self.tell(...EXPIRED);
    } else if (isInformed && !self.work && isOpen()) {
      if (!isOutOfTouch) tellNeeds();
      offerSigning();
    }
    await pause();
    await read(`drafts/${draft.id}`, {}, LEASE_MS).then(take, miss);
  }
  // Whoever closes what nobody has signed has thought better of it.
  const isUntouched = !draft.decision && draft.signed_by.length === 0 && signings === 0 && !isSignatureInDoubt;
  if (isUntouched && !isRetraction) forget(key);
}

async function follow(self, id) {
  note(self.key, { id, whyUnsaved: undefined });
  self.wasEndedLate = self.isToEnd;
  self.offer();
  let record = { status: "pending", kind: self.kind, isolated: !self.isRetraction, only_here: !trust().current };
  self.tell(...outcomeOf(record));
  for (let wait = 0; self.isShowing(); wait = 5) {
    const paused = pause();
    const answer = await read(`decisions/${id}`, { wait, late: true }).catch(() => null);
    record = answer ?? record;
    if (record.status !== "pending") return conclude(self, outcomeOf({ ...record, late: record.late || isOverdue(record) }));
    self.tell(...(answer ? outcomeOf(record) : unknown("It was saved, and may be final by now. The node does not say.")));
    const mayWithdraw = wait > 0 && record.kind !== "withdraw" && !warns(record) && !self.isRetraction;
    if (mayWithdraw) self.offer("Withdraw…", () => propose(withdraw(id, self.words)));
    await paused;
  }
}
