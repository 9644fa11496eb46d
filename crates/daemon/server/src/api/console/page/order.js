// Pending proposals and the end of the order. They never share a list or a look.

import { badge, button, element, setText, showRows } from "./dom.js";
import { withdraw } from "./forms.js";
import { download, proofOfFinality } from "./node.js";
import { actOn, named, warns } from "./outcome.js";
import { propose } from "./propose.js";
import { isOurs, now, view } from "./view.js";
import { clock, describe } from "./words.js";

const PENDING_SHOWN = 20;

export function showPending({ current }) {
  const ours = (record) => record.author === view.status.name;
  const pending = view.pending.toSorted((a, b) => warns(b) - warns(a) || ours(b) - ours(a));
  const shown = Math.max(PENDING_SHOWN, pending.filter(warns).length);
  const hidden = pending.length - shown;
  const rows = pending.slice(0, shown).map((record) => ({
    ...worded(record),
    made: clock(record.made, now()),
  }));
  showRows("pending", [
    ...rows,
    hidden > 0 && `${hidden} more.`,
    pending.length === 0 && (current ? "Nothing is pending." : "None known here."),
  ], (record) =>
    element("li.waiting",
      what(record, `waiting since ${record.made}`, warns(record) && `It may yet be refused. ${actOn(record)}`),
      badge("pending", "Pending"),
      !warns(record) && withdrawButton(record)));
}

/** Only one who signed it may withdraw it, or the token that asked for it. */
function withdrawButton(record) {
  const { id, kind, words, signed_by } = record;
  return kind !== "withdraw" && (isOurs(record) || signed_by?.length > 0)
    && element("span.buttons.operator", button("Withdraw…", `Withdraw: ${words}`, () => propose(withdraw(id, words))));
}

export function showOrder({ current }) {
  const { position, order_hash } = view.status;
  setText("order-note", `position ${position} · ${order_hash.slice(0, 12)}`);
  showRows("order", [
    ...view.order.toReversed().map(worded),
    current && position === 0 && "Nothing has been decided yet.",
  ], entry);
}

export const worded = (record) => ({ ...record, words: describe(record) });

function what({ words, author, operator, signed_by, reason, reference, detail }, when, advice) {
  return element("span.what",
    element("span", words),
    advice && element("strong.problem", advice),
    element("small", `${signed_by?.join(", ") || operator} at ${author} · ${when}${reference ? ` · work order ${reference}` : ""}`, reason && element("q", reason)),
    detail && element("small", named(detail)));
}

export function entry(record) {
  const granted = record.status === "final";
  return element(granted ? "li" : "li.lost",
    element("span.position", record.position),
    what(record, clock(record.agreed_time, now())),
    record.late && badge("warning", "Arrived late"),
    granted ? badge("final", "Final") : badge("refused", "Refused"),
    element("span.proof", granted && proofButton(record)));
}

function proofButton({ id, position }) {
  const pressed = button("Proof", `Download the proof of entry ${position}`, async () => {
    try {
      download(`final-${position}.json`, await proofOfFinality(id));
      pressed.textContent = "Proof";
    } catch (error) {
      // A proof needs a certified checkpoint, which follows finality by some seconds.
      pressed.textContent = "Not yet";
      pressed.title = error.message;
    }
  });
  return pressed;
}
