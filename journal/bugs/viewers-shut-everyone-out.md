# Viewers with open streams shut every token out

**Seen**, on four real processes: 147 viewers, each with its own token and two streams. An operator's token then got 429 `over_share`
for status, a lockout, a reading and NOT isolated, at a node that used 38 MB.

**Cause.** "No token takes more than it leaves" bounds one token, and not a crowd. Each newcomer took half of what was left, rounded up, until nothing was.

**Options.**
- A floor of a few kilobytes for each token. It lets a lockout in, but not a bridge's stream of the order, nor a large batch.
- Charging a stream only what it holds. That needs each stream to report its page, and a crowd that stops reading would use the pool up all the same.
- **Chosen:** a floor of one stream and 64 KiB for each token; streams leave a quarter of the shared pool; and status and a short retraction are charged nothing.
  Connections got a floor too.

**Cost.** The bound on clients' memory rises from 64 MiB to 144, if all 256 tokens fill their floors and stop reading.

Both new tests of `greed.rs` fail on the program as it was.
