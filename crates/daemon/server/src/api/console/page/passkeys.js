// Asking a person's phone for a key or a signature. The signing page does it, where no node can reach.

import { fromHex, sign } from "./passkey.js";

const NO_PAGE = "The register names no signing page, so this needs a key file. The stewards can name one.";

/** The phone gave no key or no signature, so nothing was sent. */
export class Declined extends Error {}

/** It must be called straight from a touch, or the browser opens no window. */
function askSigningPage(origin, request) {
  return new Promise((resolve, reject) => {
    if (!origin) throw new Declined(NO_PAGE);
    const page = window.open(`${origin}/#${encodeURIComponent(JSON.stringify(request))}`);
    if (!page) throw new Declined(`The browser did not open ${origin}. Allow this page to open windows.`);
    const listening = new AbortController();
    addEventListener("message", (event) => {
      if (event.source !== page || event.origin !== origin) return;
      // Without this, the page tells its person that nothing was sent.
      page.postMessage("taken", origin);
      resolve(event.data);
    }, listening);
    // The page answers and then closes, but the two may be noticed in either order.
    let wasClosed = false;
    const watch = setInterval(() => {
      if (!wasClosed) return (wasClosed = page.closed);
      clearInterval(watch);
      listening.abort();
      reject(new Declined("The signing page was closed, and nothing was sent."));
    }, 500);
  });
}

/** Gives its public half as the API writes it. */
export const createPasskey = (origin, { name, full_name }) => askSigningPage(origin, { name, full_name });

/** The signature on a draft of whoever unlocks the phone. */
export const signDraft = ({ signing_origin, id, words }) => askSigningPage(signing_origin, { draft: id, words });

/** With a passkey that was made at a node's own console. The fleet takes those only for what protects. */
export async function signDraftHere(domain, { id }) {
  if (!isSecureContext || !`.${location.hostname}`.endsWith(`.${domain}`)) {
    throw new Declined(`That passkey works only at a secure address under ${domain}. Open the console there.`);
  }
  return sign(fromHex(id), domain).catch((error) => {
    throw new Declined(`The passkey was not used, and nothing was sent (${error.name}).`);
  });
}
