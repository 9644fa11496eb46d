// The drafts that wait for a signer, and the register's keys and rows. A trial fleet has neither.

import { button, byId, element, setText, showList, showRows } from "./dom.js";
import * as forms from "./forms.js";
import { isOnItsWay, join, otherNodeOf, propose } from "./propose.js";
import { now, view } from "./view.js";
import { allOf, count, headline } from "./words.js";

const ACTIONS = {
  "New passkey": forms.offerKey,
  "Lost phone": forms.revoke,
  "Add a turbine": forms.putTurbine,
  "Add a crew": forms.putCrew,
  "Add a person": forms.putPerson,
  "Remove a name": forms.removeRow,
};

let listedRegister = null;

export function showRegister({ state }) {
  const { register } = view;
  // A node that answers leaves out those that have expired.
  const open = view.drafts.filter(({ expires_at }) => state !== "lost" || now() <= Date.parse(expires_at));
  // On a technician's phone, drafts that others must sign would push their own turbine off the screen.
  const isForMe = ({ needs }) => needs.some((it) => it.startsWith("anyone") || it.split(/[ ,]/).includes(view.who.name));
  const isOwnView = innerWidth <= 640 && document.body.matches(".technician:not(.sees-all)");
  const drafts = isOwnView ? open.filter(isForMe) : open;
  byId("register-panel").hidden = !register;
  byId("drafts-panel").hidden = drafts.length === 0;
  byId("stop-work").hidden = !register;
  if (!register) return;
  byId("lock-out-group").hidden = !register.turbines.some(({ groups }) => groups);
  const { turbines, crews, people, offers } = register;
  const keyed = people.filter(({ key }) => key).length;
  setText("register-note", `${count(turbines.length, "turbine")} · ${count(crews.length, "crew")} · ${keyed} of ${people.length} have a key`);
  if (register !== listedRegister) showList(byId("turbines"), turbines.map(({ name }) => name), (value) => element("option", { value }));
  listedRegister = register;
  showList(byId("register-actions"), Object.keys(ACTIONS), (label) =>
    button(`${label}…`, label, () => propose(ACTIONS[label]())));
  showRows("offers", offers, offerRow);
  showRows("drafts", drafts.map((draft) => ({ draft, from: otherNodeOf(draft) })), draftRow);
}

function offerRow(offer) {
  const { person, fingerprint, via } = offer;
  const isHere = via === view.status.name;
  return element("li",
    element("span.what",
      element("span", `Key ${fingerprint} is offered for ${person}`),
      element("small", isHere ? "Enrol it at another node." : `at ${via}`)),
    !isHere && element("span.buttons.operator", button("Enrol…", `Enrol ${person}`, () => propose(forms.enrol(offer)))));
}

function draftRow({ draft, from }) {
  const { words, signed_by, needs } = draft;
  return element("li.waiting",
    element("span.what",
      element("span", headline(draft)),
      element("small", `${from ? `begun at ${from} · ` : ""}signed by ${signed_by.join(", ")} · needs ${allOf(needs)}`)),
    !isOnItsWay(draft) && element("span.buttons.operator", button("Read and sign…", `Read and sign: ${words[0]}`, () => join(draft))));
}
