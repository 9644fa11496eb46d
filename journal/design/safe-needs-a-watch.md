# Safe needs a watch

## The problem

0.2.0 stood by a turbine unless it remembered a reason not to. Its *ties* lay in the archive, were saved on a later tick, and changed when a word
was signed. Testers found some twenty ways to a wrong "safe to board", and each was a way to forget: a refusal, a crash, damage, an upgrade, a full table.

## The options

| Option | Outcome |
|---|---|
| Mend each way: undo a tie on refusal, import `listeners.json`, tell damaged from absent | Not built. The default would still be safe, so the next way to forget would be the next bug. |
| Put bridges and claims in the order | Not built. It changes the ledger's layout, which takes another stepping stone. |
| Keep evidence in the decision log, and stand by nothing without it | Chosen. |

`node/src/presence/watches.rs` owns the rule, and `watch.rs` says what one holds. Changes are logged as they come, and all of them at each rewrite.

## Choices within it

- **A pending word has a whole watch of its own.** Reports and retractions reach it as they do any other, and a grant is one replacement. So there is nothing to undo.
  After a jump to a checkpoint the archive gives the verdict.
- **A silence is not an end; another connection is.** A bridge's first report after a node's restart has an old ticket, and so no connection. To end a watch
  there would make every restart cost a word.
- **A missing `quiet_s` still means heard.** The API has always said that `connection` is null while the plant is not heard, so a connection is itself the evidence.
- **After a lost disk a live lockout needs a word by hand, and no supervisor's signature.** That stops the faulty sensor from overruling a lost NOT isolated.
  The order can't demand a signature for a loss that it does not know of, so an unsigned word would be final and yet do nothing.
- **Only a plant's `false` is held against provings for 30 s.** A person says it once, and a proving that names it has answered it.
- **A log that has failed leaves an empty file**, `unsaved-doubts`, while it lacks a new bridge or a retraction that is not yet ordered. The next start then ends every watch.
  To mark every failure would cost words where nothing was lost. A disk that takes not even that file leaves no trace, and its client has had a 503.
- **A sign has no new bytes.** A claim is a word under the tag of a name, which 0.2.0 looks up for no lockout and so passes over.

## What failed

- The first draft of `Retracting` was only pushed. Behind a metered vessel it reached nobody, and the case `plant_behind_a_metered_vessel_can_not_end_a_proving` still
  said safe. Readers of a proved turbine now ask for the sign.
- A simulated story asked for safe at the instant of finality, which only signing for pending words had given. It now waits two seconds, for its unsafe verdict too.

## What it can't do

- A plant that no register, configuration or report has told of can't be missed.
- With no register, a reader that has not heard a claimant since its own start knows of no claim.
- A snapshot of a whole machine brings back its watches, until the fleet shows it an event that it lacks.
