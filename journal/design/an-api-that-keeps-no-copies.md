# An API that keeps no copies

**The problem.** The API runs on its own thread, and the obvious way to make it fast is to give it
copies: a snapshot of the lockouts, a queue of entries for each stream, a table of tokens. Each copy
can be old, and here an old answer is a wrong one: `"current": true` from a node that has just woken
from a pause, a stream with a hole in it, a revoked token that still works.

**What we chose.** No copies. The designs with copies were reasoned against, not built, so there are
figures only for what this one costs.

- A read runs on the node's thread, and checks the node's state in the same call. A snapshot
  published at each tick would be cheaper, but after `SIGCONT` the API's thread may run first and
  serve the snapshot from before the pause.
- A stream is a position in the archive. News of an entry only wakes it. A queue would need a bound,
  and a rule for when it overflows, and it would miss the entries that a node fetches after jumping
  to a checkpoint.
- The tokens' file is read for each request, and each time a stream wakes. Watching its time and size
  would miss a revocation and an issue within one tick of the file system's clock.

**What it costs.** One real process in a fleet of one, a development build, on a busy machine. The
process's CPU time for each request on a kept connection, in three runs of 4,000 to 10,000:

| Request | µs |
|---|---|
| An unknown path: no token, no node | 26, 21, 29 |
| `/v1/whoami`: the tokens' file, with 2 tokens | 37, 40, 37 |
| The same with 255 tokens, one short of the most | 220, 190, 222 |
| `/v1/status`: the file and the node's thread | 75, 88, 84 |

At ten requests a second that is a thousandth of a core, or two with a full file. Status does more
work in a larger fleet, which this does not show.

**What went wrong.**

- `token revoke` locked the node's folder, so that an issue could not race it. The running node locks
  the same folder, so the command hung until the node stopped: revocation worked only when it was not
  needed. The unit tests passed, and the first test against a real process hung. It now locks the
  file itself.
- An oversized body got its 413 at once, and the connection was closed. On two busy cores the client
  was still sending, and saw only a broken pipe. The node now reads and discards the rest first.
- We took a generated OpenAPI file to be a valid one. `openapi-spec-validator` refused it, because
  responses had no descriptions.
- When the ledger began to treat `t042` as `T042`, the commands still matched names exactly, and told
  the user that a locked-out turbine had no lockout. Typing the commands by hand found it.

**Smaller choices.** Lockouts are never paged, since a turbine missing from half a list looks free. An
unknown field in a decision is refused, since a mistyped expiry would become the default in silence.
An idempotency key used again for a different decision is an error, since the first one's `final`
would be read as leave to work on the second turbine.
