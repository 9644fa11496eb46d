// @ts-check
// Serves the page from the phone, since a vessel may have no route to its host. A copy is renewed,
// whole or not at all, whenever the host can be reached.

const FILES = ["./", "sign.js", "passkey.js", "sign.css", "icon.svg"];

/** @typedef {{ request: Request, waitUntil(work: Promise<unknown>): void, respondWith(answer: Promise<Response>): void }} WorkerEvent */
/** @type {(type: string, listener: (event: WorkerEvent) => void) => void} */
const on = /** @type {any} */ (addEventListener);

const keep = async () => (await caches.open("page")).addAll(FILES.map((file) => new Request(file, { cache: "no-cache" })));

on("install", (event) => event.waitUntil(keep()));
on("fetch", (event) => {
  event.respondWith(caches.match(event.request).then((kept) => kept ?? fetch(event.request)));
  if (event.request.mode === "navigate") event.waitUntil(keep().catch(() => {}));
});
