# A mark has a rank

**The problem.** The adversary left one honest node with a different state for a liar, for good, and saying that it had caught up.
That breaks the second promise. It was the second such breach in the same few lines, so we looked for an argument and not for a patch.

Neighbours name their snapshots by *marks*, which show one place and not the whole version vector. A node passed over a mark if a
snapshot that only it held reached that place: the neighbour would fetch ours, and if it then kept both, we would know to ask. But a
liar can sign two snapshots that each reach the other's place, with neither superseding. Each node then waited for the other.

| Option | Cost | Verdict |
|---|---|---|
| Ask for every mark that is not held | A manifest for each author on which a neighbour is behind, so 480 from each node that returns | Not built |
| Put the version vector in the mark | Up to 40 kB for each of a liar's marks, and an honest one grows with every start | Not built |
| Break the tie by tag | Nothing | Wrong. The greater tag may be the one superseded, and its holder would never ask |
| **Add the number of batches** | One byte a mark, as a rule | Chosen |

Batches and hash give the *rank* by which a node already keeps its eight best branches, and a snapshot outranks all that it supersedes.
A mark is now passed over only for a snapshot of higher rank. Of the branches that two nodes don't share, the highest is then always
asked for, and nothing that either holds can supersede it or crowd it out. So they come to share it, and then the next.
Nothing changes for an honest author, whose snapshots never reach each other's places.

A test now scatters random version vectors over three disks. We first sent the whole count, which takes two bytes, and a test of a node
with a twentieth of its uplink missed its four seconds. Sending only the batches of other streams passes it, with little to spare.

## Two relatives

Writing the argument down showed two steps that the code did not keep.

- **One content, two marks.** The hash does not cover which of its streams a snapshot is sealed in. So a node could ask for what it
  held, be told that there was nothing, and never get to the marks behind. Marks are now compared by tag alone.
- **Runs that stop short**, which needs no liar. An author on an old disk leaves a long lost branch, and a new one that takes in its
  beginning. Asked for the lost one, a neighbour sent as many runs as fit a reply. The new branch had all of those, so the same was
  asked and sent for ever. Deltas that bring nothing, where no push overtook them, are now followed by a request for pages.

No seed had shown either. Seeds write too little to fill a reply.
