// @ts-check
// Takes a declaration from its form, by way of the signing page, to its node. It is saved there and never ordered.

import { byId, element, setText, showList } from "./dom.js";
import { complaint, post } from "./node.js";
import { isPutOff, isRefusal } from "./outcome.js";
import { Declined, signDraft } from "./passkeys.js";
import { answersTo, open } from "./propose.js";

/** @typedef {Record<string, any>} Answers */
/**
 * @typedef {object} Form
 * @property {object[]} [fields] As in `forms.js`. With none, the words to sign are shown at once.
 * @property {string} title
 * @property {string} path Where the node drafts it.
 * @property {(answers: Answers) => object} [body]
 * @property {() => void} [saved] Called once the node has it.
 */

const ONLY_HERE = "This node is not live, so others may not hear of it until its links are back. Use the radio too.";

/** @param {Form} form */
export function declare({ fields = [], title, path, body = () => ({}), saved }) {
  const dialog = /** @type {any} */ (open(fields));
  const answers = /** @type {HTMLFieldSetElement} */ (byId("answers"));
  setText("question", title);
  setText("caution", "");
  answers.oninput = null;

  async function draft() {
    try {
      const drafted = await post(path, body(answersTo(fields)));
      if (!dialog.isShowing()) return;
      answers.hidden = answers.disabled = true;
      showList(byId("terms"), drafted.words, (/** @type {string} */ sentence) => element("li", sentence));
      dialog.tell("pending", "To sign", "Nothing is saved until you have signed.");
      dialog.offer("Sign with passkey", () => sign(drafted));
    } catch (error) {
      dialog.tell("refused", "Not saved", complaint(error));
      dialog.offer("Continue", draft);
    }
  }

  /** @param {Answers} drafted */
  async function sign(drafted) {
    try {
      const signing = await signDraft(/** @type {any} */ (drafted));
      const { signed_by: signer, only_here: isOnlyHere } = await post("declarations", { declaration: drafted.declaration, signing });
      saved?.();
      dialog.offer();
      dialog.tell(isOnlyHere ? "warning" : "final", "Saved", `Signed by ${signer}.${isOnlyHere ? ` ${ONLY_HERE}` : ""}`);
      if (dialog.isShowing()) setText("dismiss", "Close");
    } catch (error) {
      const isCertain = error instanceof Declined || isRefusal(error) || isPutOff(error);
      if (isCertain) dialog.tell("refused", "Not saved", /** @type {Error} */ (error).message);
      else dialog.tell("warning", "Unknown", "The node did not confirm it, but may have it. Signing again is safe.");
      dialog.offer("Sign with passkey", () => sign(drafted));
    }
  }

  if (fields.length > 0) dialog.offer("Continue", draft);
  else {
    dialog.offer();
    draft();
  }
}
