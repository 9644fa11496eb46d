# Returns with no slack, and one token bucket

All figures are simulated, and the machine was busy. Four stories had passed or failed by the draw of their traffic, so we played each on fresh seeds and traced the slowest.
[The long chain of keys](../bugs/in-0.3.0/a-burst-of-motions.md) has its own account. The follower that hangs up on a flooder and the vessel's burst each passed on twelve fresh seeds, and we changed nothing for them.

## A return behind a deep queue

Eight of 32 nodes restart on 400-900 kbit/s, beside six TCP flows and a buffer of 3 s. They have two minutes to be live. Seeds 101 to 108 took 69 to 103 s.

The slowest node had about 200 kbit/s, while its estimate sprang between that and 2,000. Its 24 links took nearly all of it: it gained 8 rounds in half a minute, and the fleet made 45.
It was live 29 s after its estimate happened to fall under the bar for a lean link. So the estimate is the wrong thing to go by.

| Seconds until all are live | 102 | 103 | 105 | 108 |
|---|---|---|---|---|
| As it was | 103 | 93 | 91 | 98 |
| A guest goes lean as soon as it takes a host | 71 | 90 | | |
| **It goes lean if it has not gained in 10 s** | 62 | 69 | 68 | 65 |

These four seeds were the worst of the eight, so part of each gain is a new draw. The fresh seeds 109 to 111 then took 66, 74 and 85 s, which is no sure gain on the first eight's mean of 84.
The rule never fired in a storm with no return in it (Tight on 250-700 kbit/s, seed 301).

## Liars who say that they stayed

- A returning node lets four rounds pass above the height at which its neighbours last said the fleet was. If a liar alone had said so, that height stood for 30 s. It now falls whenever the neighbours' word does.
  In the new story the node signs 4.4 s after it has other neighbours. Without the change it had not signed after 20 s.
- Ten liars that linked first could take all ten copies of its last rounds. Three copies now go to neighbours that were not among the first to say that they stayed. That has no test of its own.

## One token bucket

Thirteen places kept the time until which something was spent, four of them behind a type of their own. They now share the mesh's `Allowance`. The pool's three rates and the checks of pleas wait for a whole token, where they took any part of one.

We did not merge the six ways that spread what is overdue. Each sends to other neighbours at another pace, so a merge changes the traffic of every story with a fault in it, for no gain that we could name.
