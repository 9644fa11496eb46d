# An MQTT bridge that keeps no queue

## The problem

A message may be acknowledged only once it is saved, and no final decision may be skipped, whichever
of node, bridge and broker stops.

## Choices

**A process of its own.** Inside the node it would save an HTTP request for each batch. But a panic
aborts the node, so a fault in an MQTT library would cost the fleet a vote. Only the separate
process was built. It saved a backlog of 20,000 messages in 1.41, 0.32 and 0.24 s (real processes,
development build, a busy machine), where a platform makes about ten a second.

**No queue.** The broker already holds what is unacknowledged, and the order holds what is
unpublished. So the bridge's whole state is one position. It can then repeat itself, which is why
it offers no `add`, and why each decision names the one before.

**MQTT 5.** Mosquitto 2.0.11 was sent a message that its access rules forbid. Under 3.1.1 it
answered with an ordinary PUBACK; under 5, with reason 135. On 3.1.1, one wrong rule would have moved
the bookmark past decisions that nobody received.

## A wrong guess

One thread runs the connection and hands messages to another, which saves them and hands back
acknowledgements. Both channels held 512. The broker is told to send at most 256 ahead, so the
second could never fill, and a comment said so. Every test passed, with backlogs of up to 100.

Timing a backlog of 20,000 showed the bridge stop for good after about a thousand. On a resumed
session Mosquitto sent all 20,000 at once, and each thread waited for the other. Nothing was lost,
but nothing moved. The channel is now sized by what the protocol makes possible, 65,535 packet ids,
and not by what a peer was asked to do. The backlog is kept as a test.

## Do the tests notice?

Three bugs were planted: acknowledging on receipt, taking a broker's refusal for acceptance, and
publishing refused decisions. Each failed the test that is meant for it.
