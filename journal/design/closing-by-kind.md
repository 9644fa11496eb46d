# Closing the known issues by kind

## The problem

0.3.0 listed 45 known issues under "Wrongly safe" (15), "Lost data" (7) and "Wrong answers" (23). Each earlier fix had added a mechanism for one bug, and each new hunt found more.
Most of the 45 came from tolerances: turbines that needed no word, names that a bridge might get wrong, payloads that were searched for a `false`, and fleets with no register.

## The choice

We took the tolerances away, by eight rules. Each rule has an entry with its options and costs.

| Rule | Entry |
|---|---|
| A turbine is safe only on a word or a proving, with a register and rules 8. | [Safe has one gate](safe-has-one-gate.md) |
| A plant says an exact, dated `true`, or it has said `false`. | [MQTT](a-plant-says-an-exact-true.md), [OPC UA](an-opc-ua-server-names-its-turbine.md) |
| NOT isolated goes by name, and any member's counts. | [Any member's NOT isolated counts](any-members-not-isolated-counts.md) |
| After a reboot the time is unknown. | [The time after a reboot](time-after-a-reboot.md) |
| A reader is up to date only on its author's fresh signature. | [Ask the author](ask-the-author.md) |
| History guesses no coverage. | [History guesses no coverage](history-guesses-no-coverage.md) |
| Nothing saved goes in silence. | [A keeper refuses](a-keeper-refuses.md), [doubt where no fix exists](doubt-where-no-fix-exists.md) |
| A bridge does not guess at retained copies or aliases. | [What a bridge no longer guesses](what-a-bridge-no-longer-guesses.md) |

## What we guessed wrong

- **The code grew.** We expected to delete some 1,400 lines and add few. The source outside the test tools went from 112,796 lines to about 117,100, with unit tests counted. Only `node` and `bridging` shrank.
  Three things outweighed the deletions. Rules 6 and 7 must be kept to judge old proposals again. Each entry that stays a limit needed a way to show its doubt. And about thirty new finds were mended at the same time, such as a server's service level and queue size.
- **The rules did not close their kinds at the first try.** A tester who had written none of them found seven wrong "safe" answers on real processes within half an hour, and one healthy set-up that never became safe.
  Six of those eight are mended. A reviewer found three more in the OPC UA bridge. [The known issues](../../docs/known-issues.md) have those five, a sixth that comes from reading, and a seventh from [fresh stories](../bugs/in-0.3.0/nine-fresh-stories-of-boarding-fail.md).
- **The attempts on the limits were mostly arguments.** Few of the rejected fixes were built. Each entry says which.
- **A fix can go round a test's fault.** Dialing from a fresh port let nodes bypass cuts that matched an address and a port, so two cases saw a node stay live through a cut.

## What the first full run found

The eight rules were built side by side, and each was tested against the cases near it. The first full run on the merged code failed 23 of 1,683 cases, 6 of 490 tests of the programs, three simulated stories and the outside check.
Most were tests that had yet to be converted. Among the faults of the product were a `false` that was lost with a crashed broker's connection, a count of missing entries that never fell, and a refusal whose stored wording had changed.

The second full run failed two of 1,721 cases and three simulated stories, and was stopped before its other simulated tests had ended. Both cases had met real races, which are mended:
[a backup across a change of key](../bugs/in-0.3.0/a-backup-that-spans-a-change-of-key.md) and [a command ahead of a new register](../bugs/in-0.3.0/a-command-ahead-of-a-new-register.md). The stories [led to a revert](../bugs/in-0.3.0/three-stories-with-no-slack.md).
The simulated tests that no run had yet reached then showed [two faults of metered nodes](../bugs/in-0.3.0/two-faults-of-metered-nodes.md).

## Does a healthy fleet still say safe?

`shifts_of_work.healthy_load` ran for 20 minutes on seven real processes, over emulated geostationary links and behind both bridges. It ran at a raised priority, beside the second full run.
None of 3,816 reads with a crew aboard was unsafe. Its 56 lockouts were safe at every node 6.7 s after the word at the median, and 8.2 s at most. That is one run.
