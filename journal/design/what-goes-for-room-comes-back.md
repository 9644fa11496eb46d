# What goes for room comes back

Three bounds each dropped saved data for good, though the reason for dropping it passed: history on a full disk ([K3](../bugs/in-0.2.0/K3-disks-that-fill-in-turn.md)),
branches past 64 ([K8](../bugs/in-0.2.0/K8-more-lost-disks-than-branches.md)), and a former key's snapshot ([yard-8](../bugs/in-0.2.0/yard-8-readings-from-before-a-key-left-out.md)).
The last two are now set aside, where no reader or digest sees them. A full disk can set nothing aside, so history took a protocol. Only the chosen option was built.

| Option | |
|---|---|
| A keeper never gives up a copy | Its node could not start, so telemetry would cost a vote. |
| A file of ballast that goes first | It passes a test that fills a disk once. A runaway log takes the ballast's room too, and then the copies go as before. |
| A keeper tells the author, which shares it again | The author may have given it up already. And a liar could have it all sent to sixteen keepers for ever. |
| Only the author fetches back | Keepers that fill first leave it relying on nobody. |
| **Each disk recalls what it gave up** | Chosen. One rule serves author and keeper, in any order. |

A node trusts its own segments, and signs answers from them. So it takes back only the bytes whose hash it noted, in the name of an empty file.
It waits for twice the room that history leaves free. With less, a disk that is small for good would fetch and drop the same segment in turn.
