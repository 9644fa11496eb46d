# operator-11: an old key's last writes waited for a turn

**How it showed.** A tester of the operator's tools replaced a key under load. The last writes under the old one reached a peer 5 to 6 s after the switch, where about four are promised,
and were lost when the machine was replaced in that time.

**Cause.** Peers take them only once they are vouched for. The node waited three seconds and a random turn to do so, in case another should, though nobody else holds them.

**Fix.** A node vouches for its own retired key at once. On four real processes on a busy machine, a peer had them after 1.4 to 3.5 s, against 5.0 to 7.2.

**Test.** `what_a_member_saved_under_its_old_key_is_shared_within_seconds_of_its_switch`.

**Cost.** One vouch more for some changes of key. These writes still wait for the vouch to be ordered, and for a neighbour's next probe: simulated, 4.8 s on geo links once the node has caught up, against 11.1.
