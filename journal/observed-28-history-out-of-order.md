# observed-28: after a new key, history can be out of its author's order (open)

**How it showed.** A node lists an add under its author's new key before one under the old key. Each is there once, with its right time. A tester of the core found it.

**Cause.** History is read in the order in which it reached the node, and a retired key's last updates wait for their vouch. A lost disk's branch can come late in the same way.

**Fix.** None has been tried. A query could read the segments once for each of its author's keys, with a `next` that says which. That would not order two branches of one key.

**Test.** `history_is_in_its_authors_order_across_a_new_key`, which is expected to fail.
