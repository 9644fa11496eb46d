# A muster that no clock can fool

## The problem

In a trial evacuation on 33 real processes, nobody could count heads. Technicians who took their locks off vanished from the table. A dark vessel's 17 lock-offs all expired, and those people were still shown aboard, with nothing to say why.

A count must work in a cut, so it can't be ordered. But observed state is hearsay: any member can write it. The answer that could kill is "accounted for", of someone who is still at sea.

## One signed piece: the declaration

A person signs a *declaration*: what they say, a date, and the node. That node saves it as one value of observed state. Every reader checks the signature against its own register. Acknowledging an alarm uses the same piece.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where is it kept? | `NODE/$alarms/TOPIC/DATE-ID`. Only that node can delete it. The word "alarm" makes the key urgent under the rule that 0.3.0 has, so the wire format is unchanged. | `fleet/` keys: any member could delete a roll call. A new urgent word: authors and readers must agree on those, and old nodes would not. |
| Who keeps the draft? | The client. It sends the declaration back with the signature, so a restart loses nothing. The signing page and the form of a signature are those of a decision. | The drafts of decisions: they wrap a ledger request, and their life cycle is about proposing. |
| What stops a replay? | The signature covers the date, the node and the roll call. A copy is the same fact again. | A set of spent signatures: readers in a cut can't agree on one. |
| A revoked key? | Its sightings stop counting, since a thief can backdate. A roll call that it started goes on, and a sighting that it took back stays taken back. | Dropping its taking back too, as the first build did: the mistaken sighting then accounted for the person again. |

These were compared by reasoning, and only the chosen design was built.

## What accounts for a person

The first design counted any sighting that was dated after the roll call's start. A dark vessel would then need to do nothing special. It was dropped before it was built, because of this story: a gateway with no clock reboots in a cut, and dates its roll call five hours early. After the cut, the shore's sightings of that morning account for people who are missing now. A fast clock on the sighting's side does the same.

So a sighting counts only if it names the roll call's *seal*, a hash that takes in the starter's signature. Nobody can know that beforehand. The cost: a vessel that counts without starting a roll call of its own must sign again after the cut.

Two sides of a cut then start two roll calls. If only the newer counted, healing the cut would wipe the shore's count in the middle of an emergency. If both always counted, a dark vessel's forgotten drill would account for people days later. So answers to an older roll call count if they were given at most 30 minutes before the newest began. That is the only place where dates bear on the count, and the half hour is a guess at how long word takes by radio.

An end names a roll call's id, and not its seal. A passkey's signature can be altered and still hold, which would give an ended roll call a new seal.

## A node that does not know the time

The first build dated a declaration by the wall clock whenever its node had started in a cut. The known fault was a fast clock, whose sighting lay in wait and later outranked newer ones.
Reading for the whole kind found more:

- A slow clock's sighting lost to an older one, or had lapsed on arrival.
- A drill that a fast clock dated ahead stayed the newest roll call, so its old answers counted in a real one. A slow clock's real roll call lost to an old drill in the same way.
- With a fast clock, the command refused to sign a sighting or an acknowledgement at all.
- After the stewards set the fleet's time back, every sighting and lock from the wrong time lay in wait too.

| Option | |
|---|---|
| Sign only a time that has surely passed | Nothing is ever ahead. But after three hours without power, a fresh sighting is three hours old for good, and loses to older ones. |
| Trust the wall clock if it proves right once the node is live | The link that makes the node live also lets NTP put the clock right first. |
| Each reader notes when it first saw the sighting | Readers check only when asked, forget at a restart, and would disagree. |
| **Sign the time that has surely passed, with a mark. The node publishes the true time later.** | Chosen. The machine's boot clock gives that time exactly, even across a restart of the process. After a second reboot it gives a span, and the muster shows the doubt. |

Nobody signs that *dating*. Our first draft let it decide which roll call is the newest. A captured node could then have held back a drill, and dated it into a real emergency.
So an answer must now name each open roll call, or bear a *signed* date within half an hour of the latest that the roll call can have begun. A dating only ranks places.
The cost is that a vessel which was down for over half an hour signs again for the shore's roll call.

A freeze of a virtual machine, after the signing and in the same cut, is not seen by the boot clock. The sighting is then dated late by that freeze, though never later than the end of the cut.

`tests/cases/muster_clocks.py` has five stories on real processes. All five failed before the change.

## Lock-offs

The ledger forgets a lock that is off, and adding a memory of it would change the rules. So a node reads the last 20,000 entries from its archive at the first muster, and then only new ones. A lock-off that is asked again after a cut is *later* than the sighting on the vessel. So a lock-off never overrides a sighting that came after the lock went on.

## Tried in a mixed fleet

Five real processes were founded by 0.3.0, and two were upgraded. A roll call and a sighting passed between those two under rules 7. A client of an old node then wrote an edited copy of the sighting under its own node's name, which old nodes allow. It counted for nobody.

## Cost

A node that nobody asks does nothing for the muster. A console that is not on its Muster tab polls only `/v1/roll-calls`, which reads the view that is at hand and so has no telemetry opened early.

Five real processes, a debug build (opt-level 1), on a 32-core machine with a load of about 80. Times are the node's processor time, as the mean of five requests.

| | 3,000 people, 2,997 sightings | 16,384 people, 4,124 sightings |
|---|---|---|
| First muster, which checks the new signatures | 270 ms | 330 ms |
| Whole muster | 28 ms, 1.1 MB | 62 ms, 4.4 MB |
| The console's 200 rows | 18 ms | 32 ms |
| One transfer, drafted and saved | 16 ms | 32 ms |
| Everyone signs for themself, at three nodes at once | 27 s for 2,997 | 37 s for 4,000 |

Ten times 3,000 could not be tried: the register holds 16,384 people, and refuses the next by name. Each transfer reads all sightings twice, to date itself and to find outdated ones. An index by person would remove that, and is not yet worth having.

A sighting of three people is a value of 309 bytes, which goes to every member. A muster among 480 nodes was not run.
