// One dialog takes a decision all the way: its form, the signatures on its draft, and its outcome.

import { badge, byId, element, setText, showList } from "./dom.js";
import { withdraw } from "./forms.js";
import { Problem, post, read } from "./node.js";
import { Declined, signDraft, signDraftHere } from "./passkeys.js";
import { LEASE_MS, isOverdue, now, trust, view } from "./view.js";
import { showWhereabouts } from "./whereabouts.js";
import { briefly, clock } from "./words.js";

const CUT_OFF = "This view is old. The proposal will stay pending until the node is back with the fleet.";
const FIND_OUT = "Look under Pending and in the order, at a live node.";
/** Longer than a double tap takes. */
const READING_MS = 800;

const pause = () => new Promise((resolve) => setTimeout(resolve, 500));
const isRefusal = (error) => error instanceof Problem && error.status < 500;
/** The failures of a node that come before it signs anything. */
const isPutOff = (error) => error instanceof Problem && ["not_current", "overloaded", "tokens_unreadable"].includes(error.code);

/** Stands for the dialog now open, so that a late answer can't land in another one. */
let opened = null;

let guard = null;

/** When the finger that is down landed, wherever that was. A click is dated by when it lifts. */
let landedAt = null;
addEventListener("pointerdown", (event) => (landedAt = event.timeStamp));
addEventListener("click", () => (landedAt = null));

/** The button may have appeared just where a finger is about to land again. */
function guardAgainstSecondTap() {
  byId("confirm").classList.add("unread");
  // A busy page may get a touch only after the timer has run, so what counts is when the finger landed.
  const readAt = performance.now() + READING_MS;
  byId("confirm").onclick = (event) => event.detail === 0 || (landedAt ?? event.timeStamp) >= readAt;
  clearTimeout(guard);
  guard = setTimeout(() => byId("confirm").classList.remove("unread"), READING_MS);
}

function open(fields) {
  const self = (opened = {
    isShowing: () => opened === self && byId("propose").open,
    tell(kind, word, sentence) {
      if (!self.isShowing()) return;
      byId("outcome").replaceChildren(element(`p.${kind}`, badge(kind, word), sentence));
      byId("dismiss").scrollIntoView({ block: "nearest" });
    },
    /** Gives the main button its label and its work or, with neither, takes it away. */
    offer(label, work) {
      if (!self.isShowing()) return;
      if (work && (!self.work || byId("confirm").disabled)) guardAgainstSecondTap();
      byId("confirm").hidden = byId("confirm").disabled = !work;
      byId("older").hidden = true;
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

function field({ name, label, options, type = "text", optional = type === "checkbox" }) {
  const common = { id: name, required: !optional };
  const choices = options && [["", ""], ...options].map(([value, text]) => element("option", { value }, text));
  return element(`label.${type}`, label, choices
    ? element("select", common, ...choices)
    : element("input", { ...common, type, step: "any", autocomplete: "off", spellcheck: false }));
}

/** Takes one of `forms.js`. */
export function propose({ fields = [], words, decision, caution, needsReason }) {
  const reasonField = { name: "reason", label: needsReason ? "Reason" : "Reason (optional)", optional: !needsReason };
  const asked = [...fields, reasonField];
  const self = open(asked);
  const answers = () => Object.fromEntries(asked.map(({ name, type }) =>
    [name, type === "checkbox" ? byId(name).checked : byId(name).value.trim()]));
  const ask = () => {
    setText("question", `${words(answers())}?`);
    self.offer(view.register ? "Continue" : words(answers()), confirm);
  };
  async function confirm() {
    const given = answers();
    byId("answers").disabled = true;
    try {
      const request = { ...(await decision(given)), reason: given.reason || undefined };
      if (!self.isShowing()) return;
      setText("question", (self.words = words(given)));
      setText("dismiss", "Close");
      send(self, request, crypto.getRandomValues(new Uint32Array(4)).join("-"));
    } catch (error) {
      if (!self.isShowing()) return;
      byId("answers").disabled = false;
      self.tell("warning", "Not sent", error.message);
      ask();
    }
  }

  byId("answers").oninput = ask;
  setText("caution", trust().current ? caution : `${caution} ${CUT_OFF}`);
  ask();
  // A repeated Enter must not confirm what has not been read.
  byId(fields[0]?.name ?? "dismiss").focus();
}

/** Opens a draft that someone else began, for the next to sign. */
export function join(draft) {
  const self = open([]);
  self.words = draft.words[0];
  setText("question", "Read, then sign");
  setText("dismiss", "Close");
  byId("dismiss").focus();
  gather(self, draft);
}

/**
 * The request and its key are fixed, so that sending it again is a repeat and not a second proposal. Once a try
 * has gone unanswered, a refusal settles nothing: the node may have lost the first since.
 */
async function send(self, request, key, isInDoubt = false) {
  let draft;
  try {
    draft = await post("drafts", request, key);
  } catch (error) {
    if (isRefusal(error)) {
      self.offer();
      const isPending = view.pending.some(({ id }) => id === error.conflictsWith);
      const rival = isPending ? ". That is still pending: it is not agreed, and protects nobody yet." : "";
      if (!isInDoubt) return self.tell("refused", "Refused", briefly(error.message) + rival);
      return self.tell("warning", "Unknown", `The first try may have been proposed. ${FIND_OUT} The repeat was refused: ${briefly(error.message)}`);
    }
    isInDoubt ||= !isPutOff(error);
    self.offer("Send again", () => send(self, request, key, isInDoubt));
    if (!isInDoubt) return self.tell("warning", "Not taken", briefly(error.message));
    return self.tell("warning", "Unknown", "The node did not confirm it, but may have saved it. Sending again is safe.");
  }
  if (draft.decision) follow(self, draft.renewal ?? draft.decision);
  else if (self.isShowing()) gather(self, draft, key);
}

/** Shows what is to be signed, until the last signer has done so here or on a phone of their own. */
async function gather(self, draft, key = `draft ${draft.id}`) {
  let [isGone, isOutOfTouch, isSignatureInDoubt] = [false, false, false];
  const isOpen = () => self.isShowing() && !draft.decision && !isGone;
  const tellNeeds = () => self.tell("pending", "To sign",
    `${draft.signed_by.length > 0 ? `Signed by ${draft.signed_by.join(", ")}. ` : ""}`
    + `It needs ${draft.needs.join(" and ")}, at ${view.status.name}. Nothing is proposed until then.`);
  // Answers can cross, and signatures are only ever added.
  const take = (later) => {
    const isNews = later.decision || later.signed_by.length > draft.signed_by.length;
    if (!isOpen() || !(isNews || isOutOfTouch)) return;
    if (isNews) [draft, isSignatureInDoubt] = [later, false];
    isOutOfTouch = false;
    if (draft.decision) follow(self, draft.decision);
    else tellNeeds();
  };
  // Someone else may sign at any time. A draft does not outlive its node, but what it became does.
  async function miss(error) {
    if (!isOpen()) return;
    if (error.status !== 404) {
      isOutOfTouch = true;
      return self.tell("warning", "Unknown", `The node does not say whether it has been proposed. ${FIND_OUT}`);
    }
    isGone = true;
    self.offer();
    self.tell("warning", "Unknown", `The node no longer has this draft, and it may have been proposed. ${FIND_OUT}`);
    const record = await read("decisions", { key }).catch(() => null);
    if (record) follow(self, record.id);
  }
  const { domain } = view.register;
  const signHere = domain && !draft.needs_signing_page && (() => signDraftHere(domain, draft));
  function offerSigning() {
    const isPinned = Boolean(draft.signing_origin);
    self.offer("Sign with passkey", () => sign(isPinned || !signHere ? () => signDraft(draft) : signHere));
    byId("older").hidden = !(isPinned && signHere);
    byId("older").onclick = () => sign(signHere);
  }
  async function sign(askPhone) {
    try {
      take(await post(`drafts/${draft.id}/signatures`, await askPhone()));
    } catch (error) {
      if (!isOpen()) return;
      if (error.status === 404) return miss(error);
      isSignatureInDoubt ||= !(error instanceof Declined || isRefusal(error) || isPutOff(error));
      if (!isSignatureInDoubt) self.tell("refused", "Not signed", briefly(error.message));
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
    if (isInformed && !self.work && isOpen()) offerSigning();
    await pause();
    await read(`drafts/${draft.id}`, {}, LEASE_MS).then(take, miss);
  }
}

async function follow(self, id) {
  self.offer();
  const tellPending = () => self.tell("pending", "Pending",
    "Saved, but not known here to be agreed. Do not act on it. Closing this does not withdraw it.");
  tellPending();
  let [record, wasAnswered] = [{ status: "pending" }, true];
  while (record.status === "pending" && self.isShowing()) {
    const paused = pause();
    const answer = await read(`decisions/${id}`, { wait: 5 }).catch(() => null);
    record = answer ?? record;
    if (record.status !== "pending") break;
    if (answer && !wasAnswered) tellPending();
    if (!answer && wasAnswered) self.tell("warning", "Unknown", `It was saved, and may be final by now. The node does not say. ${FIND_OUT}`);
    wasAnswered = answer !== null;
    if (record.kind !== "withdraw") self.offer("Withdraw…", () => propose(withdraw(id, self.words)));
    await paused;
  }
  self.offer();
  const agreed = `at position ${record.position}, ${clock(record.agreed_time, now())}`;
  if (record.code === "repeated") self.tell("warning", "Unknown", `An earlier try was judged first, and may have been granted. ${FIND_OUT}`);
  else if (record.status === "refused") self.tell("refused", "Refused", briefly(record.detail));
  else if (isOverdue(record)) self.tell("warning", "Final, but late", `Agreed ${agreed}. Check that it is still wanted.`);
  else if (record.status === "final") self.tell("final", "Final", `Agreed by the fleet ${agreed}.`);
}
