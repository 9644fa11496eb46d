# A node stopped answering after a pause (open, cause unknown)

**How it showed.** Once, in the case `vessel_that_died_during_a_pause`, on a machine with a load of 300. A platform was stopped for about 50 s, and 25 s after it went on its API refused
the connection, so its process had most likely ended. The case kept no log.

**Tried.** That case 14 more times, and eight fleets of seven for 200 s each, in which every node was stopped again and again for up to 2 s and two for up to 50 s. No node ended.

**Next time.** A case that is built on `streams.py` now prints the end of the log of any program that ended by itself.
