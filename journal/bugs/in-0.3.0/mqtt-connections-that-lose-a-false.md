# Five ways in which the MQTT bridge's connections failed its plant

Each was found on real processes, but for the certificates, which were found by reading. The cases are in `tests/cases/plant_words.py`.

| Find | Cause | Fix |
|---|---|---|
| outside-5: a `false` that was read together with the connection's end was dropped. | The library reports an error ahead of the packets that it has parsed. Also, an acknowledgement or a probe failed on the ended connection, and its caller left with messages unread. | Those packets are delivered first. The library's end of the requests stays open, so a job learns of the end only in order. A relay in the bridge takes the library's writes, and reads the broker to its end. |
| outside-7: a broker that names clients by their user made the jobs evict each other, and wipe the queue. | Each job assumed a session of its own. | The job with the most important queue connects first, and then tries a client id that was never used. If that resumes a session, the broker merges ids, and no other job connects. |
| outside-12: one unanswered publish stopped a state topic for good. | The wait had no deadline. | Any publish or subscription that has had neither an answer nor a message for 10 s ends its connection. |
| strain-1: over 200 state topics used up the files, and the bridge aborted. | Each connection had a runtime of its own, and took five files. Only the node raised its soft limit. | Connections share one runtime. All three programs raise the limit in one function, and state topics may take half. |
| outside-6: a clock in 1970 made the bridge refuse its broker. | Certificates were checked by the wall clock. | A server's own certificate is taken on any date, and none is refused for being too new. |

## What was not chosen

- Our first fix for outside-5 had no relay. We knew that a failed write makes the library drop what it has not read, and guessed that this was too rare to matter. A `false` behind 15 other messages was then lost in one real run of two. By the library's code, the first write to a crashed broker succeeds and the second fails, and it chooses between reading and writing at random. It takes no socket from its caller, so the relay was the only way to keep a write from failing.
- To count evictions would notice merged ids only after a job had wiped the queue, and MQTT 3.1.1 gives no reason for a closed connection.
- An authority's certificate for the broker is still refused once it has expired, since the person pinned only the authority. The bridge then reports that it is not listening, as for a broker that is down.

## What remains

A message that a broker loses in its crash before sending it is lost, until the plant repeats it. A broker that merges ids and keeps no sessions is not recognised.
