// Talking to the node that served this page. The token is kept only as long as the tab.

const ANSWER_MS_MAX = 10_000;

export const session = {
  token: () => sessionStorage.getItem("token"),
  begin: (token) => sessionStorage.setItem("token", token),
  /** The next person at this screen sees nothing of the last one's. */
  end(why = "") {
    onpagehide = () => {
      sessionStorage.clear();
      sessionStorage.setItem("ended", why);
    };
    sessionStorage.removeItem("token");
    location.reload();
  },
  whyEnded: () => (session.token() ? "" : sessionStorage.getItem("ended") ?? ""),
};

/** The node answered, and said no. Any other error leaves it unknown what the node did. */
export class Problem extends Error {
  constructor(status, body) {
    super(body.detail ?? body.title);
    this.status = status;
    this.code = body.code;
    this.conflictsWith = body.conflicts_with;
  }
}

async function send(path, { headers, msMax = ANSWER_MS_MAX, ...options } = {}) {
  const response = await fetch(`v1/${path}`, {
    headers: { Authorization: `Bearer ${session.token()}`, ...headers },
    cache: "no-store",
    signal: AbortSignal.timeout(msMax),
    ...options,
  });
  if (response.ok) return response;
  const body = await response.json().catch(() => null);
  // A proxy's error says nothing of what the node did.
  const isTheNodes = typeof body?.code === "string" && body.status === response.status;
  throw isTheNodes ? new Problem(response.status, body) : new Error(`HTTP ${response.status}`);
}

export const complaint = (error) => (error instanceof Problem ? error.message : "The node does not answer.");

/** Reads what the node has, however old. It is for `view.js` to say how old that is. */
export async function read(path, query, msMax) {
  return JSON.parse(await readText(path, query, msMax));
}

export async function readText(path, query, msMax) {
  return (await send(`${path}?${new URLSearchParams({ stale: true, ...query })}`, { msMax })).text();
}

export async function readAll(path, field) {
  const whole = await read(path);
  for (let page = whole; page.next != null; ) {
    page = await read(path, { after: page.next });
    whole[field].push(...page[field]);
  }
  return whole;
}

export async function post(path, body, idempotencyKey, msMax) {
  const headers = { "Content-Type": "application/json", ...(idempotencyKey && { "Idempotency-Key": idempotencyKey }) };
  return (await send(path, { method: "POST", headers, body: JSON.stringify(body), msMax })).json();
}

export function download(name, text) {
  const href = URL.createObjectURL(new Blob([text], { type: name.endsWith(".csv") ? "text/csv" : "application/json" }));
  Object.assign(document.createElement("a"), { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}

/** Passed on as text: parsing it here would round its 64-bit numbers. */
export async function proofOfFinality(id) {
  return (await send(`decisions/${id}/proof?stale=true`)).text();
}
