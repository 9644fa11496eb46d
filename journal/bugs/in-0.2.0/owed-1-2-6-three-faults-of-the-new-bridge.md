# owed-1, 2 and 6: three faults of the new MQTT bridge

Found by an independent tester of the fixes. The cases are in `owed_cases`.

| Bug | Cause | Fix |
|---|---|---|
| owed-1. A queued `false` with the retain flag, whose topic was then cleared, was overtaken by a `true`. | With flags as published it looked like the subscription's own, and no copy followed to show otherwise. | It is live if it comes before the subscription is granted, or if ten messages did. A broker that is set to send fewer at once, or that grants before it sends its queue, can still hide one. The whole cure is to fetch what is retained only behind the queue. |
| owed-2. A 0 or a bare `false` in MessagePack or CBOR retracted nothing. | Without its NUL it had no control byte. | What begins with a high byte and is not UTF-8 is binary. |
| owed-6. A plant that says `true` every 40 ms turned `unknown` 50 s after the lockout. | It was taken for a backlog for a minute. | An unretained word within 20 s of what it names shows that its beat is live. After a gap, such a plant still waits that minute. |
