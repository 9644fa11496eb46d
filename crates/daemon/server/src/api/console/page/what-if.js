// @ts-check
// Whether decisions would go on if some members went dark.

import { byId, setText } from "./dom.js";
import { Problem, read } from "./node.js";

/** @typedef {{ left: number, decides: boolean, liars: number }} Margin */

const typed = () => /** @type {HTMLInputElement} */ (byId("what-if")).value.trim();

export async function refreshWhatIf() {
  const dark = typed();
  const answer = dark && (await ask(dark));
  if (dark === typed()) setText("what-if-answer", answer);
}

/** @param {string} dark */
async function ask(dark) {
  try {
    const { total, needed, alone, out_of_reach: unheard, with_out_of_reach: both } = await read("members/what-if", { dark, stale: false });
    const words = (/** @type {Margin} */ { left, decides, liars }) =>
      `decisions ${decides ? `go on, with room for ${liars} more to lie or fail` : "STOP"}. Weight ${left} of ${total} is left, and ${needed} is needed.`;
    return `With those dark, ${words(alone)}${unheard.length ? ` With the ${unheard.length} now out of reach as well, ${words(both)}` : ""}`;
  } catch (error) {
    return `No answer: ${error instanceof Problem ? error.message : "the node is silent"}.`;
  }
}
