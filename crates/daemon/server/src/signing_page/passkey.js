// @ts-check
// A person's key, kept by their phone. The browser does the cryptography and every node checks it.

const ES256 = -7;
/** An uncompressed P-256 point, which ends the public key as the browser gives it. */
const POINT_BYTES = 65;

const utf8 = new TextEncoder();
/** @param {Uint8Array} bytes */
const hex = (bytes) => Array.from(bytes, (byte) => byte.toString(16).padStart(2, "0")).join("");
/** @param {ArrayBuffer} buffer */
const base64url = (buffer) =>
  btoa(String.fromCharCode(...new Uint8Array(buffer))).replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "");
/** @param {string} text */
export const fromHex = (text) => Uint8Array.from(text.match(/../g) ?? [], (pair) => parseInt(pair, 16));

/**
 * Makes a passkey for a person of the register, and gives its public half as the API writes it. A phone keeps one
 * passkey for each user id. Each gets a new id, so that the one which is enrolled goes on working.
 * @param {{ name: string, full_name: string }} person
 */
export async function create({ name, full_name }) {
  const id = utf8.encode(`${name}\0${hex(crypto.getRandomValues(new Uint8Array(8)))}`);
  const made = new Date().toISOString().slice(0, 16).replace("T", " ");
  const credential = await navigator.credentials.create({
    publicKey: {
      rp: { name: "Tidewatch" },
      user: { id, name: `${name}, made ${made} UTC`, displayName: full_name },
      // Nobody checks this one: the new key proves itself by signing its enrolment.
      challenge: crypto.getRandomValues(new Uint8Array(32)),
      pubKeyCredParams: [{ type: "public-key", alg: ES256 }],
      authenticatorSelection: { residentKey: "required", userVerification: "required" },
    },
  });
  const response = /** @type {AuthenticatorAttestationResponse} */ (/** @type {PublicKeyCredential} */ (credential).response);
  const key = /** @type {ArrayBuffer} */ (response.getPublicKey());
  return `passkey:${hex(new Uint8Array(key).slice(-POINT_BYTES))}`;
}

/**
 * The signature of whoever unlocks the phone, as the API takes it.
 * @param {BufferSource} challenge
 * @param {string} [rpId] What the passkey was made for, if not this page's host.
 */
export async function sign(challenge, rpId) {
  const credential = await navigator.credentials.get({ publicKey: { rpId, challenge, userVerification: "required" } });
  const { userHandle, authenticatorData, clientDataJSON, signature } =
    /** @type {AuthenticatorAssertionResponse} */ (/** @type {PublicKeyCredential} */ (credential).response);
  return {
    person: new TextDecoder().decode(userHandle ?? undefined).split("\0")[0],
    passkey: {
      authenticatorData: base64url(authenticatorData),
      clientDataJSON: base64url(clientDataJSON),
      signature: base64url(signature),
    },
  };
}

/**
 * The challenge that binds a draft to the words that were shown for it.
 * @param {string} id
 * @param {string[]} words
 */
export async function challengeOf(id, words) {
  const lines = await Promise.all(words.map((line) => crypto.subtle.digest("SHA-256", utf8.encode(line))));
  return crypto.subtle.digest("SHA-256", await new Blob([fromHex(id), ...lines]).arrayBuffer());
}
