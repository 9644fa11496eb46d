# disks-12 (outside-14, a16): calls got no answer while a node started itself again

**How it showed.** For about a tenth of a second, after a full disk or for a new key, connections were refused. Calls
under way were cut off. The review of d77cf73 found it.

**Cause.** The listener was closed at once, and every connection dropped 100 ms later.

**Fix.** The listening socket stays open across the `exec`, as the standard input of the next start, so new callers wait
in its queue. Before that the node stops accepting, gives idle connections a quarter of a second to bring a call, and
answers what is under way with `Connection: close`, for up to 3 s.

**Tests.** The cases `every_call_is_answered_while_a_node_starts_itself_after_a_full_disk`, `full_disk_restart` and
`new_key_restart`.

**Cost.** A stop takes up to 3 s while a client holds a stream or a wait.
