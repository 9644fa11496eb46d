# A newcomer's trial of a working day

**The question:** can someone who has never seen the code run an evacuation from the manual alone, and do the new rules hold for a careless or unlucky user?
The newcomer was a model that had written none of Tidewatch. It read the README, the tutorial, the how-tos, the reference pages, `examples/lockout.py` and the node's OpenAPI document. It opened the source only after the evacuations and the trials of the rules. The trials of long lists and of second signatures by command came after that.

## The rig

The demo's 13 real processes, 600 ms apart, in a release build of 0.4.0 from before the mends below. The machine had 32 cores, and a load of 70 to 210.
Cuts were the demo's `cut`. A restart was `kill -9` and then `tidewatch run`. The API's client was written from the manual, and made its own signatures.
The browser was headless Chromium, with a virtual authenticator for passkeys, at 390, 1024 and 1920 px.

## What was done

| Task | Command | API | Browser | In a cut, and after a restart |
|---|---|---|---|---|
| Lockout with a crew | yes | yes | yes | Pending by all three, and final after the cut. The command's and the API's requests also outlasted a restart. |
| Boarding | yes | yes | yes | By command and API: no permit in a cut, and a permit after all 13 nodes were killed. |
| Acknowledging an alarm | yes | yes | yes | By API and browser. The notifier posted `raised`, `blind`, `repeated` and `sighted`, and no `ended`, across a cut and a restart of its node. |
| Roll call and sightings | yes | yes | yes | By all three. Two roll calls joined, and expired lock-offs were asked again in one step. |
| Stop and resume | yes | yes | yes | By API and browser. A pending stop outlasted a restart, and became final. |
| Group lockout | yes | yes | yes | By API and browser. The API's request also outlasted a restart of all nodes. |
| `extend` | yes | yes | yes | Pending by command. |
| The fleet from shore | yes | yes | yes | By command and browser in a cut, and by all three after a restart. |
| Proving dead, handover, override, enrolment | yes | yes | yes | Not tried. |
| Export, diff and apply of the register | yes | no | no | Not tried. |

## What broke

1. **A person who went back up a turbine stayed accounted for.** In a roll call under a stop, Sue was sighted on a vessel, and then put her lock on T045. The muster placed her on T045 and showed "Accounted for", and `--unaccounted` left her out.
   The place took the latest evidence, but the roll call looked only at sightings. Now an answer counts only if it is no older than the person's last lock.
   The cost is that a lock which waited in a cut is dated at the end of the cut, so its owner must be sighted again. That happened in the trial, and it errs on the side of looking for someone.
   A lock is dated by the agreed time, which trails, so a lock within a second or two of the sighting can still rank before it.
   The other option was to refuse locks during a stop. It was rejected, because a lock protects its owner and must never be refused.
2. **A roll call could end with "Everyone is accounted for" while someone was missing.** The node counted when it made the draft, and the signature could come ten minutes later. A sighting that was taken back in between changed nothing. The node now counts again when the signature arrives.
3. **The text for a change of the register can say that a turbine "does NOT need its word".** That is false under rules 8. Passkeys sign that text, so it has changed only under rules 8, where it now also says when a turbine is in no group.
4. `play` never showed the fleet from shore, and now does.
5. The demo's test expected a refusal to name Ada, although Ada's and Bo's locks can be ordered either way. It failed once, and now takes either name.

`a_roll_call_does_not_end_as_drafted_once_a_sighted_person_has_locked_on` shows the first two on real processes. The outside check of the site `gale` now has the first rule too.

Small things that were left: a wrong name in a sighting of 1,001 people is reported as `people[0]`, its place in its own batch. The refusal of a group lockout gives the id of the lockout that is in the way, and not its turbine.
At 1920 by 1080 px, with two banners, the Work tab shows 20 rows when each row has a second line about its isolation. At 1024 px the header takes two lines, and the map's labels can overlap.

## What held

- Two lockouts with a crew that raced for one turbine, and two that raced for one crew: one of each pair was refused whole.
- No permit came from six reads that raced a stop, from a boarding request that was sent again during a stop, or from a node in the first seconds of a cut.
- Replays changed nothing: a sighting after it was taken back or in a later roll call, the start or the end of an earlier roll call, a resume after a new stop, and an acknowledgement of an earlier stop. A sighting that was signed before a roll call and sent during it accounted for nobody.
- No part of a group was released while a lock was on another part, even by override, or after the register had moved the part to another group. A stop of that other group covered every part.
- When the release of one part raced a lock on another part, the release came first and the lock was then taken. The node raised an alarm, and called no part safe.
- One person who signed twice did not make a proving or an override.
- Odd spellings such as `t 103`, `T0103`, `s-1` and `c-3` meant the right thing. Unknown names were refused with the nearest names.
- With 1,500 turbines and 3,003 people on five nodes with no delay, 64 lockouts with crews took 1.1 to 1.3 s, a sighting of 1,000 people 0.4 s, and a muster 0.1 s. A list of 640 turbines and a group of 750 were refused with their limits.

## What the manual lacked

- The console signs only with passkeys, and the demo's people have only key files, so a newcomer could press no button to its end. The console's page now says so, and gives the steps for a passkey.
- The evacuation never checked that the turbines were empty, and "accounted for" includes a person who is seen on a turbine. It now has that step, the console's buttons, and a rehearsal that reaches all eight people.
- Replacing a controller's key brought back a roll call that the key had ended, and voided its sightings. Only the reference's table of limits said so.
- `board` in the first seconds of a cut leaves a lock pending. The manual said that it hangs none.
- The bodies of the muster's requests, the passphrase that `new person` asks for, the fields that `/v1/lockouts` leaves out, and the refusal `no_such_stop` were missing.

## Not tried

A real phone, audible sound, Alertmanager or ntfy, a plant's bridge, a lost disk, a reboot with a wrong clock, the ten-minute expiry of a lockout with a crew, and the build that `scripts/demo` runs. No timing goal was measured.
