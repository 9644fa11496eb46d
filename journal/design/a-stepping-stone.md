# A stepping stone

## The problem

The release before stranded every earlier fleet. This one changes the ledger's rules, the rounds, their log records and their
messages, and was to keep no old engine. Yet a live fleet had to move with one order and one id, and a dark vessel to follow.

Release 0.1.0 could not do that. Its way to new rules assumed one program that runs both. A node that lacks them *stands aside*: it
hangs up as soon as it has judged the closing head, before it has attested. If all do, nobody ever holds the closing certificate.

## Options

| Option | Why not |
|---|---|
| Keep the old rounds and rules beside the new | Two engines to keep safe for ever, for one day's use. Not built. |
| Refound | A new id, stewards to vouch for a tail, and a second order. Not built. |
| Stop every node, and convert each disk | Disks stop at different heads, and the newest may be on a dark vessel. Only a certificate says where the order ends. Not built. |
| **A commit on 0.1.0 that closes the epoch, certifies it, and hands its process over** | Chosen. It is some 300 lines, none of them in main. |

## How the slow get the certificate

Once the quick have moved on they speak only wire 9, so the rest hear nothing.

| Option | Why not |
|---|---|
| The quick wait for all | One dark member holds the fleet. They do wait, for at most 10 s and only for their neighbours, but nothing depends on it. |
| Hand over when a member's handshake says "too old" | One liar, or one node given the wrong package, would stop its neighbours for good. |
| The new program answers one old request | It would freeze the framing and lanes of wire 8, just when those were to change. |
| **The stone runs the new program to ask for successions, and checks them itself** | Chosen. What is frozen is one command and the JSON of a succession. |

**A wrong guess.** At first that question went out from a spare port, while the node held its own. The second trial run happened to
filter other ports. Two of eleven nodes, killed within half a second of the closing head, stayed behind for 280 s until the filter was lifted. With one more,
decisions would have stopped. Now a node that the fleet counts on stops, and asks from its own port. The same run then moved the last node
in 25 s. A node that never confirmed does not stop to ask, since a liar could make it do so again and again.

## The closing ledger

Its certificate is of bytes that only rules 5 write. A node that missed the change may be needed for the first quorum, so the new program must
serve those bytes. A converted ledger therefore keeps them until its first head, and is hashed and served as them. The log and the fetcher
needed no second path. Rules 6 hash their lists under another label, so a certificate says which form it is of, and nothing is guessed from the bytes.

To freeze every type of the old state at once would have copied some thirty. Instead a type is copied when it changes. What makes that safe is
a set of samples, taken by a temporary hook from the 197 tests of the old ledger. From all that those wrote, a greedy cover chose 28 ledgers,
55 entries, 56 proposals and 6 genesis files that have every variant seen, and each list and option as it was seen empty and not. No small ledger had
recalls, so one was made by hand. Types that no old test filled are not covered.

## The disk

There is no step that migrates. Each log already named its format and was translated as it was read, and its first write replaces it whole. So a kill
leaves the old file or the new, and a copied or damaged log stays suspect. That machinery had looked needless, with no release using it, and so was kept.
`roll-back` stays too: the stone uses it to refuse a node that has confirmed.

The cost is that the new program must not touch a folder too soon. It waits, serving nothing, until a certified roster has rules 6. A vessel that is
given it while dark takes no readings until it is back. The guide says to give that vessel the stone.

## Figures

Real processes under the outside check's load, on one busy machine, with the rounds of 0.1.0 on both sides. The pause is the longest time
in which no node's order grew. Nodes hand over in 1 to 4 s, and the rest is the roll call.

| Nodes | Links | Killed as the rules change | Pause |
|---|---|---|---|
| 13 | loopback | none | 10 s |
| 13 | loopback | all, three times | 12 to 13 s, in three runs |
| 13 | geo | all, three times | 13 s |
| 13 | geo | two at a time, twelve times | 17 to 20 s, in five runs |
| 36 | geo | none | 17 s |

The run of 36 was timed, but not judged to its end. Nothing larger was tried.

The check holds each position to one record across both releases. That found one value that had changed: the record of an old withdrawal named
the crew that was to be sent, where 0.1.0 had named the crew aboard. Fields that were added, and refusals that were reworded, are let pass.

## With the new rounds

The script had differed from the guide. It swapped programs by path and by SIGKILL, ran its commands from 0.1.0's folder, and read the API where the guide gives a command. It checked no permit, and let history have gaps.
Now each node has its own installation from the three packages, which are unpacked under the running process. It is stopped by SIGTERM, may be killed up to three times as it starts, and has only the kinds of socket that its unit allows.
`apt`, systemd, bridges and passkeys are still not tried.

These are real processes, from da2b0bd to f7e1ea2f in the dev profile, under a load of about 100 on 32 cores. Each seed was fresh, and played once.

| Seed | Nodes | Links | Register | Killed | Pause | Outcome |
|---|---|---|---|---|---|---|
| 95591474 | 13 | geo | yes | all | 14.6 s | 48 checks held, and **2 broke** |
| 183830471 | 13 | loopback | no | some | 14.9 s | 44 held, and **the same 2** |
| 895324582 | 13 | loopback | yes | all | 14.1 s | All 50 held |
| 406722252 | 36 | geo | no | some | 22.6 s | **Not judged:** the machine ran out of memory as the vessel came back |

Nothing was lost in the three that were judged: the order, an old proof and permit, a live lockout with its lock and its word, pending proposals, observed state, and each node's own history, with closed segments on loopback.

- **The guide was wrong** that `tidewatch status` shows the version. Only its JSON does.
- **The changelog was wrong** that 0.1.0's list of lockouts took `proof_wait`, and the check had believed it. That client now waits for its node to be on 0.2.0.
- Between steps 3 and 4 the new program runs under the old unit, which forbids `AF_NETLINK`. It warns, and works but for LANs and new uplinks. The guide now says so.
