# clients-3: the bridges wrote a backup's readings over newer ones

**How it showed.** A node was restored, and its bridge started while the source was off. The whole fleet went back to the backup's reading. On an empty disk,
a dead Sparkplug edge node's values stayed `good`, and a living one was asked for no rebirth. A tester of the clients found it.

**Cause.** To mark a value stale, the bridge reads it and writes it again. It read with `stale=true`, from a node that had not fetched its own later updates.

**Fix.** Marks wait until the node has caught up (`bridge/gone.rs`), and then leave out what has been written since. Rebirths are asked for again then.
A message [in doubt](streams-3-old-readings-after-a-brokers-crash.md) also writes a value back, so it waits for the node too, for a minute at most, and is then dropped and counted.

**Tests.** The cases `opcua_writes_back_a_backups_reading`, `sparkplug_writes_back_a_backups_reading`, `sparkplug_dead_edge_stays_good` and `sparkplug_no_rebirth_is_asked`.

**Cost.** At a node that started in a cut, values from before the start turn stale only with age until it has caught up. Each birth and death costs one more request.
