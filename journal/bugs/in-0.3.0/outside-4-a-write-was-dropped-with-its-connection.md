# outside-4: a whole write was dropped with its connection

**How it showed.** A client sent NOT isolated and closed its sending side, as netcat does. It got no answer, and the turbine stayed safe. Requests whose clients hung up at once were lost too.

**Cause.** hyper ends a connection, and drops its handler, at the end of the client's input or at the first answer that it can't send.

**Options.**

| Option | Why not |
|---|---|
| Only turn on hyper's `half_close` | A failed send still ends the connection: a `100 Continue`, TLS's session tickets, or the answer to an earlier pipelined request. hyper also stops watching the socket, so a read with `wait=300` would hold its token's share for 300 s after its client left. |
| Run each write in a task of its own | That saves only a write whose body hyper has already read. |

**Fix.** `api/client_socket.rs` owns the rule. `half_close` is on, and what is sent to a client that has left is discarded, so hyper serves every request that arrived. A read watches the socket itself: an event stream ends with the client's input, a file ends only when nobody can read it, and a read that is still waiting gets 408 after ten seconds.

**Cost.** TCP does not tell a client that has left from one that still listens. So an abandoned wait holds its connection for ten seconds, where it used to end at once.

**Tests.** `tests/cases/departed_clients.py`, on real processes.
