# plant-4: a message in doubt wrote over another node's value

**How it showed.** A platform was cut off, another node set `fleet/limit`, and the platform's broker crashed. After the cut the whole fleet showed the platform's older value. A tester of the bridges' fixes found it.

**Cause.** After a message in doubt the bridge writes the later value again, as its own node holds it. No node can know that it holds the latest value of a shared key.

**Fix.** A reading or a null in doubt for a key under `fleet/` is dropped and counted.

**Tests.** The case `doubt_writes_back_over_another_node`.

**Cost.** If such a message was new after all, it is missing until the plant next speaks.
