# disks-3 (outside-5): a node that was killed amid its change of key never started again

**How it showed.** Every start exited with "key ... belongs to no member of this fleet", until a person moved `next.key`
by hand. The review of d77cf73 found it.

**Cause.** The roster that names the new key is saved before `next.key` is renamed, and a start looked only at
`node.key`.

**Fix.** A start that finds `next.key` named in the saved chain finishes the switch first (`rotation::resume`).

**Tests.** The cases `a_node_that_is_killed_as_its_key_changes_starts_again` and `killed_amid_new_key`.

**Cost.** None.
