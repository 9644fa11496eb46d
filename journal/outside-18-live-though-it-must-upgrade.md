# outside-18: a node is live for a moment though it must upgrade (open)

**How it showed.** In one run of `sound_node_left_behind`, a node without the new rules gave `must_upgrade` and `live` in one status, and then listed lockouts.
M14 says that such a node is never live. No list was seen to be wrong.

**Cause.** Not looked for. The state seems to change a moment after `must_upgrade` does.

**Fix.** None yet.

**Test.** `python3 tests/cases node_left_behind_is_asked_without_a_pause`, which is expected to fail. It must catch that moment, so CI does not play it.
