# Two known issues of the ledger that are limits

Each fix below was worked through on paper against the code, and none was built.

## A key that only a dark survivor saw enrolled

After a refounding, that key does not sign until it is enrolled again.

**The two histories.** In both, Sam's key is enrolled after the refounding's last entry, and the survivor then goes dark. In the first, nothing follows. In the second, the phone is stolen and the lost members
order its revocation. The survivor brings the same bytes in both.

| Try | Why it fails |
|---|---|
| The survivor brings the enrolment, which the key and two controllers signed. | In the second history a thief then takes off Sam's lock. |
| Restore the key only for what protects. | Sam could hang a lock and not take it off, and a thief could lock out turbines. NOT isolated needs no key under rules 8. |
| Restore it once Sam signs something with it. | The thief can sign too. Only controllers who see Sam can tell, and that is an enrolment. |

**What is shown.** `refound adopt` lists the enrolment, and the key is plainly refused. The case is `rosters.a_key_that_only_a_dark_survivor_saw_enrolled_is_listed_and_can_be_enrolled_again`.

## A repeated NOT isolated on a lost disk

The repeat gets another id than its first try. Both bar the turbine.

**The two histories.** In both, a node starts on an empty disk in a cut, and is asked for a NOT isolated under some idempotency key. In the first, its lost disk had taken that request. In the second, it had not.
The node has the same bytes in both.

| Try | Why it fails |
|---|---|
| Derive the id from the key and the turbine. | The repeat must be ordered anew, since the turbine may have been called isolated meanwhile. One id would then be `final` and `pending` at once, and have two positions. |
| Answer only once the node has caught up. | A NOT isolated must be taken in a cut, and its speaker must be told that it is saved. |

**What is shown.** The answer has `may_be_a_repeat: true` while the node may lack an earlier try. A client that follows the new id learns what matters. Drafts do not have the field.
The case is `old_disks.repeated_retraction_on_a_lost_disk_in_a_cut`.
