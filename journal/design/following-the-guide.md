# Following the operator's guide, word for word

## The problem

Every command had a test, but nobody had installed the package. The units had been scored by
`systemd-analyze` and never started, and the guide's recoveries had never been typed.

So we booted five Debian machines in containers, each with its own systemd and its own address, and
typed the guide at them. `scripts/rehearse` now does the same. It needs root and a Debian mirror, so
it is not among the tests; the two recoveries that need neither are.

We expected the confinement to break something, most likely the node replacing its own key or marking
its log with extended attributes. It broke nothing. All the faults were elsewhere.

## What it found

**A node whose `data/` was deleted went on answering "Saved."** It wrote to files that had no names
any more, and `doctor` passed it. Our tests had always stopped a node before taking its disk. Each
flush now checks that its file is still the one at its path, which costs two `stat` calls. If not, the
write fails, and five seconds later the node starts afresh as on any lost disk.

The rest would have cost an operator time at a bad moment:

| Typed | What happened | Now |
|---|---|---|
| `doctor`, on an expelled node | "Check the link, and that UDP passes" | It, `status` and the console say that it was expelled. |
| `journalctl`, on the others | Not a line about the expulsion | A warning. |
| `handover`, with the id that `lockouts` prints | "Invalid string length" | `lockouts --whole-ids`, and the error names it. |
| `rotate`, with the new machine's card | Refused: it took only a `.pub` file | It takes a card. |
| `join`, from a home folder | Permission denied | The guide says where to run it. |
| `backup`, into `/var/backups` | Permission denied | The package makes a folder for it. |
| `doctor`, where the guide had it | FAIL on all four nodes: it ran before any link was up | It comes later. |
| `apt purge` | Left the units enabled | Removes the links. |

Reading beside that showed two more. Neither `status` nor the console showed a failed disk, though the
API did. And a Prometheus that could reach no node at all raised only its mildest alert, because
`max` of no series is not zero.

The guide warns that two copies of one node equivocate, so we ran two. They did not: a copy that sees an
event under its key that it did not sign stops voting. The lab's forker had to stand in.

## What is left

The dashboard has never been opened in Grafana, which Debian does not package. A test runs each
panel's query, and the alerts, in a real Prometheus through a cut. An upgrade was tried only between
two packages of the same program, since there is no second version.
