// @ts-check
// The console's sound. It is one looping buffer, so it keeps its pace in a tab whose timers the browser has slowed.

const SAMPLES_A_SECOND = 8000;
const LOOP_S = 2;
/** Each tone's start and end in seconds, and its pitch. */
const TONES = [[0, 0.25, 880], [0.3, 0.55, 660], [0.6, 0.85, 880]];
const LOUDNESS = 0.4;

/** @type {AudioContext | null} */
let context = null;
/** @type {AudioBufferSourceNode | null} */
let sounding = null;

/** A browser plays nothing until someone has touched the page. */
export const isBlocked = () => context?.state !== "running";

export function startHorn() {
  context = new AudioContext();
  for (const touch of ["click", "keydown"]) addEventListener(touch, () => void context?.resume(), { capture: true });
}

/** @param {boolean} isWanted */
export function sound(isWanted) {
  if (!isWanted) {
    sounding?.stop();
    sounding = null;
  } else if (context && !sounding) {
    sounding = new AudioBufferSourceNode(context, { buffer: tones(), loop: true });
    sounding.connect(context.destination);
    sounding.start();
  }
}

function tones() {
  const buffer = new AudioBuffer({ length: LOOP_S * SAMPLES_A_SECOND, sampleRate: SAMPLES_A_SECOND });
  const samples = buffer.getChannelData(0);
  for (const [start, end, pitch] of TONES) {
    for (let at = start * SAMPLES_A_SECOND; at < end * SAMPLES_A_SECOND; at++) {
      samples[at] = LOUDNESS * Math.sin((2 * Math.PI * pitch * at) / SAMPLES_A_SECOND);
    }
  }
  return buffer;
}
