# A manual report is no plant

**The problem.** Testers got a permit for a running turbine in seven ways. Each took one fault that kept the plant's `false` from the fleet, and a manual report.
[The one gate](safe-has-one-gate.md) asks for positive evidence, but a manual report retired a dead bridge and accepted a quiet plant. Only an objection, which lapses in 30 s, guarded a running turbine.

| Option | What it closes | Why it won or lost |
|---|---|---|
| The platform keeps a silent bridge that has heard the plant | A dead bridge | It needs no new rules, so it guards older lockouts. It is lost with a disk, and does not follow a turbine to another platform. |
| A field in the turbine's row | All | A plant's first report would rewrite the register, and void every change that waits. The command of 0.4.0 refuses a row with an unknown field, and could then hang no lock. |
| **A mark beside the register** | All, once the plant has spoken or is declared | Chosen. A change of the register carries the marks as acts, so an edit of a position can't drop one. |

Only the first and the last were built.

**The gate.** A platform's heartbeat already says whether a plant confirms a manual report. For a marked turbine each reader now demands that line, so the wire is unchanged.

**The inherited bar** is kept beside the lockout. In `retraction` it would have paged for every crew that waits alongside a running turbine, and refused every plant that sends `after: null` with its first report.

**The move to rules 9** marks only the turbines whose live lockout rests on a plant's report. A bar can't serve, since a refounding or a move to another platform leaves just such a bar on a turbine that has no plant.

**What stays.** A plant that was never declared and never heard looks like no plant. A proving counts through a `false` that a broker loses.

**What it costs.** A plant that speaks gives its own report, as before. If it goes off with its turbine, the crew waits 30 s after its last `false`, for which its bridge objects, and then for a proving. With four nodes on one loaded machine, the draft showed ashore after 1.1 s, and was final 3 s after the supervisor had signed.
