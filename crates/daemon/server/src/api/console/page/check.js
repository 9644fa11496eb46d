// The page that checks a permit. It asks nothing of any node, so it never says that a permit still holds.

import { badge, byId, element, setText } from "./dom.js";
import { decodeQR } from "./noble/noble.min.js";
import { NoCode, UnknownRoster, checkDates, verifyPermit } from "./verify.js";
import { keptRosters } from "./offline.js";
import { clock, permitTerms, span } from "./words.js";

const NOTICE = "This proves that it was granted at that time. It does NOT prove that it still stands: "
  + "check at a live node before boarding.";
const CHECKED = "Only the fleet's signature was checked. The turbine may have been released since, or be NOT isolated.";
/** Of a photograph's longer side, in pixels. A smaller copy has less of a screen's moiré. */
const SIZES = [2400, 1600, 1100];

/** The permit whose verdict is shown. That turns on its age. */
let shown = null;

function tell(kind, word, ...lines) {
  const verdict = element(`p.${kind}`, badge(kind, word), ...lines.map((line) => element("span", line)));
  if (verdict.textContent !== byId("outcome").textContent) byId("outcome").replaceChildren(verdict);
  if (!shown) byId("outcome").scrollIntoView({ block: "nearest" });
}

function reject(error) {
  if (error instanceof NoCode) tell("warning", "Not read", error.message);
  else if (error instanceof UnknownRoster) tell("warning", "Can't tell", error.message);
  else tell("refused", "The permit does NOT hold", error.message);
}

function judge(permit) {
  try {
    checkDates(permit);
  } catch (error) {
    return reject(error);
  }
  const granted = `The fleet granted this ${span(Date.now() - permit.time)} ago`;
  // The grant is the lockout's last change, which may be hours before a fresh permit. So it does not date the permit.
  const isTooOld = permit.boardBy === null || Date.now() > permit.boardBy;
  const heading = isTooOld ? ["refused", "Too old to board on", `${granted}. Get a new permit at a live node.`] : ["warning", granted];
  const age = permit.boardBy === null
    ? "No node has signed when it last checked this, or whether a plant was heard. The code is old or altered."
    : `The code says to board by ${clock(permit.boardBy, 0)}. One node signed that time.`;
  const rest = permit.hasOtherText ? ["The text around the code was NOT checked. Go only by what is shown here."] : [];
  tell(...heading, CHECKED, age, ...rest, ...permitTerms(permit), element("span.notice", NOTICE));
}

function check(code) {
  shown = null;
  try {
    const permit = verifyPermit(code, keptRosters());
    judge(permit);
    shown = permit;
  } catch (error) {
    reject(error);
  }
}

async function scan(file) {
  const photo = await createImageBitmap(file);
  for (const size of SIZES) {
    const scale = Math.min(1, size / Math.max(photo.width, photo.height));
    const [width, height] = [photo.width, photo.height].map((side) => Math.round(side * scale));
    const canvas = new OffscreenCanvas(width, height).getContext("2d");
    canvas.drawImage(photo, 0, 0, width, height);
    try {
      return decodeQR(canvas.getImageData(0, 0, width, height));
    } catch (error) {
      console.info(error);
    }
  }
  return null;
}

// An earlier permit's verdict must not stand beside a new one's code.
byId("checker").oninput = () => {
  shown = null;
  byId("outcome").replaceChildren();
};
setInterval(() => shown && judge(shown), 1000);
byId("checker").onsubmit = (event) => {
  event.preventDefault();
  check(byId("code").value);
};
byId("photo").onchange = async () => {
  const code = await scan(byId("photo").files[0]).catch(() => null);
  byId("checker").reset();
  shown = null;
  if (code) check((byId("code").value = code));
  else tell("warning", "Not read", "No QR code was found. Fill the picture with it, square on, and try again.");
};

const [newest] = keptRosters();
setText("known", newest
  ? `This needs no network. It knows the keys of fleet ${newest.fleet.slice(0, 12)}, as of ${clock(newest.as_of, 0)}.`
  : "This phone knows no fleet yet. Sign in to the console at this address once.");
