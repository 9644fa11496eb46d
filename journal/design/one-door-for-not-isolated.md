# One door for NOT isolated

## The problem

Independent testers showed some twenty ways in which 0.2.0's node dropped, delayed or doubled a NOT isolated. It passed gates that were made for
grants: one queue of calls, a token's share, an author's share, a strict parser, the roles of gossip. Each had an exception for it, with a hole.

## The rule

It is plainly refused at once, or the node owes it until it has a verdict.

| Stage | Owner | How |
|---|---|---|
| Request to node | `runtime/callers.rs` | The guard marks the request. Its calls go first, and go on if the client hangs up. |
| Signing | `node/retracting.rs` | One path, whether the disk works and whether the register agrees. Only the answer differs. |
| Restart | `disk/owed.rs` | What the log may lack waits in a file. |
| Node to fleet | `sync/retractions.rs` | After 8 s every holder hands it to every neighbour, at 8 kbit/s at most. |

This retired the list of unsaved retractions with its own signing and its own idea of a repeat, and both races against the archive.

## Options

Only the chosen ones were built, but for the first below. The rest were weighed by reading the code.

- **A slow archive.** The first version sent the retraction with no key and noted the key afterwards. Its cases held, but the order then did not
  carry the key, so a lost disk would forget it, and a renewal looked like a new decision. It now goes ahead with its key.
- **Overload.** Making the costly reads cheap mends only the reads that were found. Strict priority lets one telemetry token stop every lockout.
  So retractions go first, sixteen at a time, and tokens are bounded by calls queued, not by time.
- **Repeats on a failed disk.** Dropping one while the order shows the bar is what let a proving through: the prover has read the bar's position
  already. Ordering all of them would add an entry a second for days. They are held, for up to 16 s.
- **Offers to guests**, in place of whole copies, would be smaller. But a lean node that is behind fetches no proposals, and an offer can't show
  that it is of a retraction. The whole copy is an old message, so 0.2.0 takes it too.
- **Who has the sky.** Counting only partners that are not carried swings back and forth in a farm with no way out, since they are carried by the
  one that counts. Going by the outcome (rounds come, proofs don't) needs no route to be true, and changes nothing in a healthy fleet. It takes a
  minute, which a retraction does not wait for.
- **A new key on a disk that hangs.** Passing the chain to a new process fails on a real hang, since `exec` waits for threads that are stuck in the
  kernel. The running node changes its key instead. That is safe only because a node with a failed log signs no event.
