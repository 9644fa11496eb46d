// Serves the permit checker from what `offline.js` kept. The console itself is outside this worker's
// scope, so nothing that it shows ever comes from a cache.

addEventListener("fetch", (event) => {
  event.respondWith(caches.match(event.request).then((kept) => kept ?? fetch(event.request)));
});
