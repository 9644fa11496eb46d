# clients-6: a new message was taken for a replay

**How it showed.** A broker crashed, and its count went back. The first message after that was lost with its connection, and sent again. It had the number and the words
of an old one, so the bridge skipped it. A tester of the clients found it.

**Cause.** The fix of [streams-3](streams-3-old-readings-after-a-brokers-crash.md) knows a lost message by its following the last number, and the bridge had seen none since the crash.

**Fix.** Each connection begins with a message from the bridge to itself, on `tidewatch-probe/`. Its number shows where the count is, and it marks the end of the queue.
Where the broker's rules forbid that, a message that is sent again after a connection with no number is in doubt, and is no longer skipped in silence.

**Tests.** The case `new_message_taken_for_a_replay`, and `after_a_connection_that_brought_no_number_what_is_sent_again_is_in_doubt`.

**Cost.** The bridge should be let publish and subscribe there. A broker that hangs up on it costs one more connection.
