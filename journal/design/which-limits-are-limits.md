# Which limits are limits

**The problem.** `docs/limits.md` says that no design can do what it lists. Some of its rows were added after a test had failed, and had no argument. A model that wrote none of them read each of the 34 against the journal. This is all reasoning: nothing was run.

**The rule.** A row stays if two histories that a node can't tell apart need different answers, or if the arithmetic of a link or a disk forbids it. A cure that is only costly, or was never built, makes it a known issue.

## Rows that became known issues

| Row | Why it is no limit |
|---|---|
| A member with a third of the weight halts the fleet if its disk is lost | See below. |
| `too_old` | The archives know every id. [A protocol that asks them](../bugs/a15-a-proposal-older-than-a-thousand-starts.md) has not been built. |
| `overdue` is late after a clock went back | The time can't be known. But a node could say that it does not know, from any new boot until it hears agreed time. |
| A dead plant's undated `true`s pass for new | A bridge could demand a time, or an answer to its probe. That would break plants, which is a cost. |
| Adds with no ticket count twice after 256 later batches | 256 is a budget, and [to demand a ticket would cure it](../bugs/in-0.2.0/K21-K24-what-no-reader-can-tell.md). That an empty disk can't tell the repeat stays a limit. |
| Neighbours that all lie hide a dead bridge, or claim nothing | [Two cures are known](../bugs/in-0.2.0/K13-neighbours-that-all-lie.md), at 50 kbit/s and at 3 MB a start. |
| A fork in a stream from before a refounding | It could be checked under the old fleet's id and keys. |

**A third of the weight.** [The argument](the-lives-of-a-folder.md#a-lost-disk-among-three) shows that such a member must either stay silent, or risk signing a round twice.
Where another member may lie, that settles it. The liar can keep the lost disk's last beat to itself and show it later, and the two together have over a third.
But among three equal members none may lie, and the cure that was undone kept the order safe. Its one harm was that the member was expelled when its true disk came back. That is a rule of the ledger, which could spare a member with a third of the weight, since every promise already takes it for honest.
So a cure is possible for the fleet that is most likely to meet this. It was not tried. `fleet_of_three_goes_on_after_a_backup_is_put_back` is expected to fail.

## Rows that were no faults

| Row | Now in |
|---|---|
| A proved turbine stays safe while its platform is dark. Nothing shows that its prover is there. A printed permit hears nothing. | `docs/locks.md`. They are what a proving and a permit are. |
| A removed `fleet/` value shows for a while, in doubt. Deleted keys take room until the deletion comes. | `docs/observed-state.md`. Where the doubt is lost, it is a known issue. |

## Arguments

Three rows had none in the journal.

- **A third is dark.** Two sets with a share q of the weight each may have only 2q - 1 in common. To hold an honest member that must be a third, so q is two thirds. With any less, a cut looks like darkness from both sides, and liars that talk to each would have both decide.
- **Nobody takes calls.** Two members behind CGNAT learn each other's mappings only from a third that both can reach. Members that have all moved hold no address that anyone answers at. With no server and no name, no packet can arrive.
- **An absent author.** Whether it wrote nothing or a thousand updates, the reader has had the same packets. So has the next disk, whichever write was the lost one's last.
