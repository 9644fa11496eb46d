# edges-27: a turbine stayed safe to board though its bridge was dead

**How it showed.** A tester of the bridges found three ways, whose details were lost. A reading of [edges-20](edges-20-a-silent-plant-stayed-isolated.md#a-dead-bridge)'s fix gave these seven, and each repeated on real processes.

| Case | Cause |
|---|---|
| `bridge_dies_again_and_again` | Each start was heard from, and died before it had taken the word back. |
| `next_lockout_with_the_bridge_still_dead` | The node acted once, and an operator's word then cleared the need for any. |
| `turbine_is_registered_while_the_bridge_is_dead` | No bridge had ever named it. |
| `retraction_for_a_dead_bridge_is_lost_with_the_disk` | The file said that it was done while the retraction was only pending. |
| `operators_word_and_a_backup_from_before_the_dead_bridge`, `no_word_needed_and_a_backup_from_before_the_dead_bridge` | Only a bridge's own word told the fleet of it. |
| `second_opcua_bridge_hides_the_death_of_the_first` | All had one name. |
| `word_before_the_node_has_heard_of_its_bridge` | A word did not wait for a heartbeat to be taken. |

**Fix.** The node goes by states, and not by changes. The end of any connection puts its turbine in doubt, until a live node shows the word taken back. A bridge gives a word only once the answer to its heartbeat
says that there is no doubt. While a bridge is away its turbines need a word under every lockout, and an MQTT bridge with no `--turbine` also stands for those that are yet to be registered.
The set `NODE/bridges` tells the fleet who has listened. An OPC UA bridge is named for its `pki` folder.

That set also lets the node forget a listener that has gone. Its 4,000 places were kept for ever, and once they were full no bridge was watched (`bridges_that_have_gone_leave_no_room`).

**Cost.** A restart of the OPC UA bridge now takes back the word, as the MQTT bridge's does. While a bridge is dead, so does each start of its node. One that is retired or renamed must be taken out of the set
(`control_a_retired_bridge_is_taken_off_the_list`).

**Its limits.** A bridge that has never once reached its plant is not known to the node. After a restore from before a bridge, the node knows of it only once it has that set, or by its word.
