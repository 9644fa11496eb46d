// Proposing a decision: a confirmation that names the turbine and the crew, then the outcome.

import { badge, byId, element, setText } from "./dom.js";
import { Problem, post, read } from "./node.js";
import { isOverdue, now, trust } from "./view.js";
import { briefly, clock } from "./words.js";

const KINDS = {
  lockout: ({ turbine }) => ({
    decision: { turbine },
    words: `Lock out ${turbine}`,
    caution: "The lockout is in force only once it is final, and stays until this node releases it.",
  }),
  dispatch: ({ id, turbine }, crew) => ({
    decision: { lockout: id, crew },
    words: `Dispatch crew ${crew || "…"} to ${turbine}`,
    caution: "The crew may board only once this is final and the physical lock is on.",
  }),
  clear: ({ turbine, dispatch }) => ({
    decision: { dispatch: dispatch.id },
    words: `Clear crew ${dispatch.crew} from ${turbine}`,
    caution: "Confirm only when everyone in the crew has left the turbine.",
  }),
  release: ({ id, turbine }) => ({
    decision: { lockout: id },
    words: `Release ${turbine}`,
    caution: "No crew is recorded there. Once this is final, the turbine may be started.",
  }),
};

const CUT_OFF = "This view is old. The proposal will stay pending until the node is back with the fleet.";

/** Stands for the dialog now open, so that a late answer can't land in another one. */
let opened = null;

export function propose(kind, lockout) {
  const self = (opened = { key: crypto.getRandomValues(new Uint32Array(4)).join("-") });
  const chosen = () => KINDS[kind](lockout, byId("crew").value.trim());
  const ask = () => {
    setText("question", `${chosen().words}?`);
    setText("confirm", chosen().words);
  };

  byId("proposal").reset();
  byId("crew-field").hidden = kind !== "dispatch";
  byId("crew").required = kind === "dispatch";
  byId("crew").oninput = ask;
  byId("answers").disabled = byId("confirm").hidden = byId("confirm").disabled = false;
  byId("outcome").replaceChildren();
  setText("caution", trust().current ? chosen().caution : `${chosen().caution} ${CUT_OFF}`);
  setText("dismiss", "Cancel");
  ask();

  byId("dismiss").onclick = () => byId("propose").close();
  byId("proposal").onsubmit = (event) => {
    event.preventDefault();
    const reason = byId("reason").value.trim() || undefined;
    submit(self, { kind, ...chosen().decision, reason }, chosen().words);
  };
  byId("propose").showModal();
  // A repeated Enter must not confirm what has not been read.
  byId(kind === "dispatch" ? "crew" : "dismiss").focus();
}

async function submit(self, decision, words) {
  const showing = () => opened === self && byId("propose").open;
  const tell = (kind, word, sentence) =>
    showing() && byId("outcome").replaceChildren(element(`p.${kind}`, badge(kind, word), sentence));

  // From here the request is fixed, so that sending it again is a repeat and not a second proposal.
  byId("answers").disabled = byId("confirm").disabled = true;
  setText("question", words);
  setText("dismiss", "Close");
  byId("dismiss").focus();

  let record;
  try {
    record = await post(decision, self.key);
  } catch (error) {
    if (!showing()) return;
    const refused = error instanceof Problem && error.status < 500;
    byId("confirm").hidden = byId("confirm").disabled = refused;
    if (refused) return tell("refused", "Refused", briefly(error.message));
    setText("confirm", "Send again");
    return tell("warning", "Unknown", "The node did not confirm it, but may have saved it. Sending again is safe.");
  }
  if (!showing()) return;
  byId("confirm").hidden = true;

  if (record.status === "pending") {
    tell("pending", "Pending", "Saved, but not agreed. Do not act on it. Closing this does not withdraw it.");
  }
  while (record.status === "pending" && showing()) {
    const pause = new Promise((resolve) => setTimeout(resolve, 500));
    record = await read(`decisions/${record.id}`, { wait: 5 }).catch(() => record);
    if (record.status === "pending") await pause;
  }
  const agreed = `at position ${record.position}, ${clock(record.agreed_time, now())}`;
  if (record.status === "refused") tell("refused", "Refused", briefly(record.detail));
  else if (isOverdue(record)) tell("warning", "Final, but late", `Agreed ${agreed}. Check that it is still wanted.`);
  else if (record.status === "final") tell("final", "Final", `Agreed by the fleet ${agreed}.`);
}
