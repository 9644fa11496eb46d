# observed-24: adds that had been deleted came back when two branches were joined

**How it showed.** In four of 16,000 drawn stories. A member deleted a `fleet/` counter. Its writer, on an old or empty disk, held that deletion and
added. Once its branches were joined, some of its deleted adds counted again, for good.

**Cause.** A total that both branches have is joined under the name of one branch's write. The deletion had named the other's.

**Fix.** The author first drops from each branch the totals that it knows other members to have deleted. A deletion that reaches it only after the
join may still spare earlier adds, as any deletion of a counter may that has not seen its writer's last.

**Tests.** Seeds 30592, 30691, 32494 and 37052 of the drawn stories in `replication/model.rs`, which always play them.

The same search showed two faults of the model. It drew keys that begin alike, which the ledger refuses (40875). And it did not let a saved deletion
take another member's adds before it was lost with its disk (31445, 39683, 40482). It is still too strict with 31445, in which all four
disks are lost together, and with them every copy of a join.

**Cost.** A join looks up, in every snapshot, each `fleet/` counter in which the branches differ.
