# Stops of work and groups, as people meet them

## The problem

A week's trial as a marine coordinator found that nobody could stop work for lightning, and that one turbine of a string could be released while a person was locked on another.
The ledger's rules mend both. This entry is about what the API, the command, the console and a pager say of those rules.

## Decisions

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Why is an isolated turbine not safe? | `obstacles`, beside `isolation_states`. The node decides `safe_to_board`, and an obstacle only explains. | A fourth state of isolation. A stop says nothing of isolation, and bridges would have passed that state to plants. |
| How does a stop page? | One alarm for each stop, while a crew or a lock is under it. The alarm's end then says that everyone is off. | An alarm for each turbine: a fleet's stop would need hundreds of acknowledgements. An alarm with nobody out: the banner is enough. |
| What does `resume` take? | Only a stop's id. | `--all` or `--group`, which could lift a stop that came after the controller last looked. |
| What does a bare `stop-work` do? | Nothing. It needs `--all` or `--group`. | The fleet by default, where a forgotten flag stops everyone. |
| Whose alarm is a silent part? | That of each part with people on it. Its detail names the silent part. | The silent part's own, which names no people and no vessel. |
| What does `extend NAME` mean? | A crew, since only a crew is always due. `--lockout` takes a turbine. | Guessing from the name. A crew and a turbine may share a name. |
| What does `log --reference` find? | The decisions that were given the reference. | All that happened under those lockouts. A lock-off is two steps from its lockout, and a part's id is not in the archive. |
| A sheet's column `group` | It is ignored, with a note. | Reading it as `groups`. An asset system's column of that name may mean anything. |

## What reading and screenshots found

- **A crew on one part got no alarm when another part fell silent.** The turbine rightly stopped being safe, but alarms looked only at turbines with people on them. Alarms now take the gravest state of any part.
- `board` would have hung locks under a stop, and then been refused its permit. It now looks for an obstacle first.
- A row said "see T4", and T4's row said only "Locked out". A part's row now says that its word is awaited.
- Twenty stops would push a technician's own turbine off their phone. Past two, the phone shows only those that concern its owner.
- A stop of a group of 750 among 992 lockouts made a read of the list take 2.3 s instead of 61 ms, and 21 stops 6.3 s, all on the node's thread. The ledger compared every spelling. With a look-up by name the three are 29, 72 and 275 ms (real, a busy machine, one run each).

## What a second tester found

- **Wrongly safe:** once rows were renamed, two live groups could share a name, and `isolated --group` gave words for both. The command now refuses a name that could mean two.
- `stop-work` under a used idempotency key printed "final" after a `resume`, with work not stopped. The command now checks that the stop stands.
- `isolated --group --no-longer` sent nothing unless the node knew a live lockout of the group. It now takes the register's rows too.

## Left as it is

- The console releases a group part by part, with a signature for each. The command signs them all at once.
- A stewards' motion that is drafted with no live node can't keep a turbine's groups. Refusing it would have broken every sheet of 0.3.0, so the command warns.
