# plant-5: a dead source stayed good after its node's restart in a cut

**How it showed.** A node restarted in a cut, while its bridge ran on. An edge node died, and its readings stayed `good`. A tester of the bridges' fixes found it.

**Cause.** Since [clients-3](clients-3-a-backups-readings-written-back.md) marks wait for the node to catch up, but for values that the bridge remembers. It remembered them only while a mark was already waiting.

**Fix.** The Sparkplug and OPC UA bridges always keep the last value that they wrote to each key, and mark from that when the node has not caught up.

**Tests.** The case `death_after_the_node_restarted_in_a_cut`.

**Cost.** A copy of each source's last values in the bridge's memory.
