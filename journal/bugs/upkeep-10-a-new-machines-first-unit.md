# upkeep-10: a replaced machine saved `fleet/` readings under its first key's unit (in part)

**How it showed.** A member gave kW under one key and MW under the next, and its machine was replaced. For some seconds its bare readings were in kW, and history kept them so (O19, O17). A tester found it, on real processes.

**Cause.** A node fetches its own branches in the order of their keys, and a `fleet/` reading copied the words of those that were back.

**Tried.** To copy and bury nothing that another disk wrote under a former key until the node has caught up. That mended this story, on real processes too, and [upkeep-9](upkeep-9-more-wrong-units.md)'s first.
But a deleted age limit then came back in the drawn stories of backups, since the late copy could not tell a lost branch's tombstone from its own. Two ways to tell them apart each lost a unit for good in plainer stories, one of them in 5 of 700 that had been right.
A wrong unit for some seconds is the lesser harm, so it was undone.

**Fix.** Readers see to it. A reading buries what it has seen, so a former key's cell that is still live was not seen. If that was given a word last of all, the copy gives way (`view::as_a_former_key_gave`).

**Test.** `a_new_machines_readings_never_have_its_first_keys_unit`.

**Cost.** None.

**What is left.** History gives each update as it was signed, and so with the copy: `nor_does_their_history` is expected to fail. Only the attempt above would have mended that.
