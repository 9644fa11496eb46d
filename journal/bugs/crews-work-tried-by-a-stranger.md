# Locks, passkeys, clocks and disks, tried by someone who wrote none of it

Each was first found by reading, and then shown by a test. The cases are in `tests/cases/misuse.py`, on real processes.

| Seen | Cause | Cure | Shown by |
|---|---|---|---|
| A person's NOT isolated was refused as `over_share` or `tokens_unreadable`, and the turbine stayed safe to board. | Its draft was vital, and the signature on that was not. | The gate asks whether the draft retracts. | Two cases |
| A stream of the order at a node that can't save went on with heartbeats, and never gave a later NOT isolated. | What was held back looked like a gap that was being fetched. | It ends, and the next try gets 503 `disk_failed`. | A case |
| Two passkeys at a console could take off a lock that was hung after the upgrade, or end a newer dispatch. | An override counted as old if its lockout was. | Every grant that it touches must be old. | A test of the rule, in `authority.rs` |
| A captured node could show "T002 is NOT isolated" on the signing page, and have T001 retracted alone. | The words took a name that no rule checks for a retraction. | They give the request's own name, and a row that was signed for is always retracted too. Refusing would lose a retraction. | `reports.rs` |
| After `set-time`, every new motion was `motion_lapsed` for a year, if one had come and lapsed on the wrong time. | To forget a motion raised a floor under all later ones. | The last 64 that have lapsed are kept. More than that on a wrong time would do it again, until a draft says `--lapses-in`. | `setting_time.rs` |
| A stray quote in a column of notes dropped the register's later rows in silence. | They became part of a cell that is ignored. | A cell with a further line that looks like a row is refused. | The reader's tests |

**blackout-1.** Three nodes of four lost power, and 40 s later the fourth took a release. They came back 170 s after that with their clocks unset, and granted it. The guide had promised otherwise.
They go on from two minutes after the last agreed time, which expires only what was asked for before the outage. Any other span moves the window and does not close it.
Such a start now [voids all that frees](../design/voters-that-do-not-know-the-time.md), as a setting of the time does.

**Left as it is.** With no register, a NOT isolated under a mistyped id retracts every live lockout: eight wrong digits did it. It errs towards safety, and covers the turbine that was meant, which a refusal would not. The API's page now says so.

**What held**, on real processes, once each:

- A cold start with clocks a year fast, five minutes fast, right and a year slow. Every node's lockout and release was granted.
- Each node restarted in turn while every clock was a year fast. Agreed time stayed right.
- `set-time` with one clock still fast, with every node killed straight after it, and proposed twice. A release that waited in a cut was refused, and a lockout stood.
- Keyed repeats, 20 ms apart, at a node that lost its disk, restarted in a cut and came back. Nothing was ordered twice.
- A node that can't save gave no record, proof, permit or page for a later dispatch.

The case of mixed clocks was first written wrongly in two ways. It set the time without waiting for the nodes to see their clocks put right, which libfaketime delays by a second, and the fleet stayed ahead.
And it asked for `time_was_set` where `dated_ahead` comes first.

By reading alone: an older passkey frees nothing by a withdrawal, a handover, a relief, a revocation, a proving or a change of the register, and no lock was found that two controllers can't take off.
