# `withdraw --clear` always failed, and `--lock-off` withdrew for one person only

**Found by** an independent tester of the ledger's rules.

**Seen.** `withdraw --clear C4` accused an honest node. `withdraw --lock-off T042` with two keys exited with 0, and the second lock came off after the cut.

**Cause.** The command looked for the crew in a consent that names only the turbine. It made one decision, for the first key.

**Fix.** It checks the crew's turbine, and makes one withdrawal for each key. A withdrawal by id is signed with its signer's key.

**Test.** Three cases of `standing_protections.py`.

**Cost.** None.
