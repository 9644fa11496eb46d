# A guest was asked for signs only by chance

**Promise.** A platform's signs reach every connected node, so a turbine that is safe to board is shown as safe.

**How it showed.** `reach::a_dead_bridge_is_missed_beyond_guests` failed after each of two unrelated changes of traffic. In a chain of six, four nodes called the turbine unknown from 30 s after the chain formed, and still did 70 s later.

**Cause.** The only way to the platform led from one guest to another. A node asks a guest for missing signs only when a draw of one in eight picks among all neighbours, and a thin link asks every 3 s.
With two neighbours that is once in 48 s on average, with no bound. The story had passed by luck.

**Fix.** When every well-linked neighbour has been asked within 20 s, a node asks a neighbour that has not. The story is unchanged.
