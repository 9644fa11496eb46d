# The fleet from shore

## The problem

`members` showed who was in reach, and no release, disk, clock or bridge. Prometheus must reach each node, and vessels only dial out.

## Options

Only the last was built. The figures for the others are arithmetic, at 480 members and about 650 bytes for each report.

| Option | Each member receives | Why not |
|---|---|---|
| Every node reports each minute | 13 GB a month | That is a large part of a metered vessel's month. |
| Shore asks each node directly | Nothing | It needs a new message, and shore would know nothing of a member that went dark before the question. |
| Every node always reports each hour, and at a change | 0.2 GB a month | A fleet that scrapes its nodes pays for nothing. Every node also becomes an author of observed state, whether or not it has telemetry. |
| **The same, only while someone has looked in the last few days** | Nothing, or 0.2 GB | The first look shows no reports for half a minute, and a read causes a write. |

The request is one `fleet/` register. A liar can keep it alive, which costs what an honest look costs. A liar can also delete it, and the next look writes it again within a minute.

The 650 bytes are from one run of five real processes: a node received 3.2 KB more in the 20 s that held the request and four reports than in the 20 s before. A report's value is 258 bytes. It was not run among 480.

## Smaller choices

- A report is written again when its *concerns* change, and not when a figure does, since free space changes all the time.
- The plan was to put the reports in `/metrics`. That needs no token and so names no member, and 480 nodes that each exported 480 members would give Prometheus two million series. So they are at `/v1/members/metrics`.
- A node whose disk has failed can't write that it has. The reader calls a report overdue after two hours, if it still hears the member.
