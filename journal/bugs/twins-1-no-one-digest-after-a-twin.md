# twins-1: no one digest after a twin had stopped (open)

In a whole run of the tests on f4f29951, `entries.twins_are_told_and_leave_doubt_until_one_stops` gave up waiting for its seven nodes to have one digest. It had held in two earlier runs.

We played it 70 times more, to get the nodes' states. That failure did not come again. But one of the 70 broke in another way: while both twins ran, the right count and the doubt did not show together within 60 s.
Its final values were right.

Neither is traced, so we don't know whether it is a delay or a lasting difference, nor whether it is new. The test is unchanged.
