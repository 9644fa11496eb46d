// Checks a permit's code against a roster, as `Permit::verify` in the ledger does.
//
// The code is the permit in postcard's binary form, and what is hashed and signed is in that form
// too. So this reads the fields in their order, and hashes the very bytes that it read. The hash and
// the curve are the library's.

import { base32nopad, blake3, bls12_381, concatBytes, equalBytes, hexToBytes } from "./noble/noble.min.js";
import { clock } from "./words.js";

const SIGNING_SUITE = "BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
/** Their places among the purposes that a signature can have. */
const [ATTESTATION, PERMIT_CHECK] = [4, 12];
/** What the fleet signed, the stamp of the node that checked it, and the time to board by in milliseconds. Older codes lack those. */
const CODE = /TIDEWATCH-PERMIT:(\w+)(?::([A-Z2-7]{82}))?(?::(\d{13}))?/g;
const MEMBERS_MAX = 4096;
const CLOCK_ERROR_MAX_MS = 60_000;

/** The permit may be sound, but the rosters that are known here, or this phone's clock, can't vouch for it. */
export class UnknownRoster extends Error {}
/** Nothing was checked. */
export class NoCode extends Error {}

/** Gives what the permit says, or throws why it does not hold. `rosters` are answers of `/v1/attesters`, newest first. */
export function verifyPermit(text, rosters) {
  const { leaf, siblings, otherPeaks, checkpoint, attesters, signature } = decode(text);
  // Rules 6 and 7 granted some permits with no word.
  if (leaf.boarding?.isolated === false) throw new Error("It rests on no word of isolation and on no proving.");
  const roster = rosters.find(({ epoch }) => epoch === checkpoint.height.epoch);
  if (!roster) {
    throw new UnknownRoster("It names a list of members that this phone does not know. Check it at a node.");
  }
  if (!isCertified(checkpoint, attesters, signature, roster)) throw new Error("The fleet did not sign it.");
  const root = rootOf(leaf, siblings, otherPeaks, checkpoint.position);
  if (!root || !equalBytes(root, checkpoint.orderHash)) throw new Error("It is not what the fleet signed.");
  if (!leaf.turbine || !leaf.boarding) throw new Error("It permits nothing.");
  checkDates({ ...leaf.boarding, time: leaf.time });
  const [newest] = rosters;
  const keepsKey = (id) => newest.members[id]?.key === roster.members[id].key;
  if (!isOverAThird(attesters.filter(keepsKey), newest.members)) {
    throw new UnknownRoster("It rests on keys or weights that have been replaced since, so it could be forged. Get a new one at a live node.");
  }
  const hasOtherText = text.replace(CODE, "").trim() !== "";
  const [{ 2: stamp, 3: boardBy }] = text.matchAll(CODE);
  const check = stamp ? stampedCheck(stamp, boardBy, { leaf, checkpoint, roster }) : { boardBy: null };
  if (!check) throw new Error("No node signed its time to board, or what it says of the plant.");
  return { turbine: leaf.turbine, ...leaf.boarding, time: leaf.time, position: leaf.position, hasOtherText, ...check };
}

/** What the node that gave the permit has signed of its check, as `Permit::is_stamped` in the ledger has it. */
function stampedCheck(stamp, boardBy, { leaf, checkpoint, roster }) {
  try {
    const bytes = base32nopad.decode(stamp);
    const [member, isUnheard] = [bytes[0] * 256 + bytes[1], bytes[2] === 1];
    const text = new TextEncoder().encode(`${leaf.position}:${isUnheard}:${boardBy}`);
    const content = hash("permit check", Uint8Array.of(text.length), text);
    const holds = bytes[2] <= 1 && isSigned([PERMIT_CHECK, checkpoint.height, content], [member], bytes.subarray(3), roster);
    return holds ? { boardBy: Number(boardBy), plant_heard: !isUnheard } : null;
  } catch {
    return null;
  }
}

/** The part of the verdict that turns on the time. */
export function checkDates({ time, proved_dead }) {
  const until = proved_dead?.until;
  if (Date.now() + CLOCK_ERROR_MAX_MS < time) {
    throw new UnknownRoster("This phone's clock is before the permit's own date, so it may have lapsed. Set the clock.");
  }
  if (Date.now() > until) throw new Error(`It lapsed at ${clock(until, 0)}, and this phone's clock is past that.`);
}

function hash(label, ...parts) {
  return blake3(concatBytes(Uint8Array.of(label.length), new TextEncoder().encode(label), ...parts));
}

/** Over a third of the weight has an honest member in it. One listed twice signs twice, and weighs once. */
function isOverAThird(ids, members) {
  const weightOf = (some) => some.reduce((total, { weight }) => total + weight, 0);
  return 3 * weightOf([...new Set(ids)].map((id) => members[id])) > weightOf(members);
}

function isCertified(checkpoint, attesters, signature, roster) {
  if (attesters.some((id) => id >= roster.members.length) || !isOverAThird(attesters, roster.members)) return false;
  return isSigned([ATTESTATION, checkpoint.height, hash("checkpoint", checkpoint.bytes)], attesters, signature, roster);
}

function isSigned([purpose, height, content], signers, signature, { fleet, members }) {
  const message = hash("sum", hexToBytes(fleet), Uint8Array.of(purpose), height.bytes, content);
  const bls = bls12_381.shortSignatures;
  try {
    const key = bls.aggregatePublicKeys(signers.map((id) => hexToBytes(members[id].key)));
    return bls.verify(signature, bls.hash(message, SIGNING_SUITE), key);
  } catch {
    // Most strings of bytes are no point of the curve.
    return false;
  }
}

/** The order is a row of perfect trees, one for each set bit of its size. Null if the path is not of that shape. */
function rootOf(leaf, siblings, otherPeaks, size) {
  const branch = (left, right) => hash("order branch", left, right);
  const bits = [...size.toString(2)];
  const levels = bits.flatMap((bit, at) => (bit === "1" ? [bits.length - 1 - at] : []));
  let [index, place] = [leaf.position - 1, 0];
  while (index >= 2 ** levels[place]) index -= 2 ** levels[place++];
  if (index < 0 || siblings.length !== levels[place] || otherPeaks.length + 1 !== levels.length) return null;
  const climb = (own, sibling, level) => (Math.floor(index / 2 ** level) % 2 ? branch(sibling, own) : branch(own, sibling));
  const peak = siblings.reduce(climb, hash("entry", leaf.bytes));
  return otherPeaks.toSpliced(place, 0, peak).reduceRight((right, left) => branch(left, right));
}

/** The changes of roster that may follow the certificate are read only to find where the code ends. */
function decode(text) {
  const [digits, another] = new Set([...text.matchAll(CODE)].map((match) => match[1]));
  if (another) throw new Error("There is more than one permit's code in it.");
  if (!digits) throw new NoCode("There is no permit's code in it.");
  try {
    const { take, number, string, list, option, members, struct, end } = reader(base32nopad.decode(digits));
    const digest = () => take(32);
    const provedDead = () => ({ by: string(), countersigned_by: string(), since: number(), until: number() });
    const basis = (form = number()) => ({ isolated: form > 0, proved_dead: form === 2 ? provedDead() : null });
    const certificate = () => ({
      checkpoint: struct(() => ({
        height: struct(() => ({ epoch: number(), round: number() })),
        position: number(),
        time: number(),
        orderHash: digest(),
        ledgerHash: digest(),
        rosterHash: digest(),
        closesEpoch: number(),
      })),
      attesters: list(members).flat(),
      signature: take(48),
    });
    const [key, sumKey, possession] = [32, 96, 64 + 48].map((length) => () => take(length));
    const address = () => [take(number() ? 16 : 4), number()];
    const member = () =>
      [number(), string(), key(), sumKey(), possession(), number(), option(address), number(), list(key), list(() => [number(), sumKey()])];
    const succession = () => [certificate(), members(), list(member), option(() => [list(key), take(1)]), number()];
    const permit = {
      leaf: struct(() => ({
        position: number(),
        time: number(),
        id: digest(),
        turbine: option(string),
        boarding: option(() => ({ crew: string(), people: list(string), ...basis() })),
        whole: digest(),
      })),
      siblings: list(digest),
      otherPeaks: list(digest),
      ...certificate(),
    };
    list(succession);
    end();
    return permit;
  } catch {
    throw new Error("The code is damaged.");
  }
}

function reader(bytes) {
  let at = 0;
  function take(length) {
    if (!(at + length <= bytes.length)) throw new RangeError("it ends too soon");
    return bytes.subarray(at, (at += length));
  }
  function number() {
    for (let value = 0, scale = 1; scale <= Number.MAX_SAFE_INTEGER; scale *= 128) {
      const [byte] = take(1);
      value += (byte & 127) * scale;
      if (byte < 128) return value;
    }
    throw new RangeError("a number is too long");
  }
  function list(item) {
    const items = [];
    for (let left = number(); left > 0; left--) items.push(item());
    return items;
  }
  /** Only these, all but these, or a bitmap. The first two list the gaps between ids. */
  function members() {
    const below = (span) => [...Array(Math.min(span, MEMBERS_MAX)).keys()];
    const listed = (id = -1) => list(() => (id += number() + 1));
    const form = number();
    if (form === 0) return listed();
    if (form === 1) {
      const [all, absent] = [below(number()), new Set(listed())];
      return all.filter((id) => !absent.has(id));
    }
    if (form !== 2) throw new RangeError("no set has this form");
    const bitmap = take(number());
    return below(bitmap.length * 8).filter((id) => (bitmap[id >> 3] >> (id & 7)) & 1);
  }
  /** Its fields, and the bytes that they came from. */
  function struct(fields) {
    const start = at;
    return { ...fields(), bytes: bytes.subarray(start, at) };
  }
  function end() {
    if (at < bytes.length) throw new RangeError("something follows it");
  }
  const string = () => new TextDecoder().decode(take(number()));
  return { take, number, string, list, option: (item) => (number() ? item() : null), members, struct, end };
}
