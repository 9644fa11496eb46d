# What a cell says of a unit

A reading keeps its unit and its age limit until it is given others. A cell could not say which of those *words* it had been given and which it had only copied, so each copy that was made
before the node had caught up could stand over a later word. Ten bugs came of that. The rule is now:

- **A private key's cell copies nothing from another signing key.** It has what was given under its own, and readers look through the earlier keys for the rest, the latest first. So does history.
- **A word that must not be looked up says so**, by a tombstone with a fixed tag (`Tag::of_former_words`). A private key needs one only for a unit that is taken away. A deletion drops it.
- **A shared key must still copy**, since it buries the values that it replaces. It copies from the one that readers show. It leaves that tombstone for each word that it is given,
  and its time says [which was given last](observed-34-a-copied-unit-stood-over-a-given-one.md). The disk notes where it copied from another member.
- **In a join**, a reading keeps only what it was given if the lost branch had met all that it could have copied from.

`a_unit_and_an_age_limit_are_as_last_said_through_new_keys_and_lost_disks` draws stories of new keys, lost disks, backups and writes before catching up, and holds them to what was last said.
Of 2,400, none goes wrong: see [core-7](core-7-a-unit-comes-back-from-a-backup.md).

**Cost.** About 15 bytes for each such tombstone.
