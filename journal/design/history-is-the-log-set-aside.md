# History is the log, set aside

## The problem

A key's past values must be readable, start-up must not replay them, and disk must stay bounded.
Retention may never drop what current state needs, nor what no other node holds.

## The choice

An index by key would make a query fast, at the price of a second write for each of 5,000 updates a
second on every node, for something that is read a few times a day. It was not built.

The log is cut into segments of 4 to 8 MB, and each opens with the whole state. Closing one is a hard
link. Start-up reads only the last, so no older file matters to current state, and retention needs no
reasoning about which update something depends on. A query replays one author through the segments
in its span. That is slow for a `fleet/` key over days, so a page ends after eight segments.

Our first sketch had a few keepers for each author fill their gaps. Here the author is the one
keeper: an expired segment is thinned to its own records, a 480th of it on average, and kept much
longer. Other nodes fill a gap only when a client asks, with a question that climbs the author's
feeds. So after a cut no history crosses a link unasked.

What that gives up: if an author is lost for good, the updates that it made during a cut are known
only to those that were cut off with it, and by their sum to everyone. The API then reports a gap.

## Wrong guesses

**That the disk has what the node shows.** Received updates are flushed once a second, so a history
query just after a read lacked the value that the read had shown. The test of the commands found it.
A query now waits for that flush.

**That a pulled run which is already held means trouble.** It made the node ask next for pages. But a
push often wins that race on a healthy link, and each time history got a needless gap. The node now
turns to pages only if it has not moved on since it asked.
