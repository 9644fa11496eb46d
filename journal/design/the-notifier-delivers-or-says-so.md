# The notifier delivers, or someone learns that it does not

## The problem

Testers showed eight ways in which a node raised an alarm and nobody was paged (connectors-5 to 7, outside7-2 to 6). They had three things in common. The order of posts was an accident of a sort key. The notifier assumed things of its receiver, such as a shared clock and no rate limit. And only its own log knew when it failed.

## The order of posts

These options were weighed by reasoning. Only the last was built.

| Option | What is wrong with it |
|---|---|
| A post that has failed goes last, as in 0.4.0 | It starves a NOT isolated behind repeats. A tester measured over 300 s. |
| The gravest goes first, and each post waits 2 s after a failure | Two grave posts that a slow receiver refuses for ever take turns, and starve all others. |
| Each post backs off by itself | After an outage of the receiver, the gravest post has the longest wait. |
| **The gravest goes first, but after its failure or its repeat, the oldest gets one turn** | A page that failed waits for one other post. |

A 429 is about the sender, and not about the post. So it pauses the whole queue, and the next post that the receiver allows is the gravest.
A simulated test draws 200 storms with slow receivers and posts that are refused for ever. It bounds the wait of a new NOT isolated, and the gap between any alarm's repeats.
That test found a flaw in the first version: a new NOT isolated waited behind older ones that the receiver kept refusing. Among equals, a post that has not been tried now goes first.

## The pace

A second between all posts would suit every service that we read of, but the twelfth turbine of a string would then page after twelve seconds. So news goes out 260 ms apart, which is under four a second, and repeats 1.1 s apart. A service that silently drops part of a burst gets the rest with the repeats.
We did not put many alarms into one post, because receivers of 0.4.0 read one `alarm` from each.

## Who learns of a failure

- **A test page at each start** was the first idea. A restart would wake people, and a receiver that reads `alarm.id` would refuse that post for ever. So the test is a flag, and a step of the guide.
- **Between alarms** the notifier sends `HEAD /`. That finds a dead host, proxy or certificate, and can't page anyone. It can't find a wrong path or password.
- **The notifier reports to its node,** which remembers it on disk beside the bridges. A notifier has a `viewer` token, and every `POST` refuses that role. So the report is a parameter of `GET /v1/whoami`. All that a viewer can do by it is to raise a concern under its own token's name.

## Alertmanager

Grouping by the new label `page` would need no `group_interval`. But the pager would then get "resolved" for the former page of an alarm that still stands, perhaps as its last message. So the guide groups by `id`, and sets a short interval.

## What was not tried

No real pager service was tried, and the limits of the mocks are our own. Alertmanager was Debian's.
