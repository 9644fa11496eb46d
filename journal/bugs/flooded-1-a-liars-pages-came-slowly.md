# flooded-1: a liar's pages came slowly

`swarm 27010822550 --liars` does not settle in 120 s. Host 1, back from a cut on links with 6% loss, differs only on author 14, an `update-flood` liar. It knows that it is behind, has received 3 MB in all,
and is level 37 s after the liars stop. Any change to the wire may move the draw, so the seed is not a test.

**The cause is not traced.** From reading: a page that is longer than a span is fetched only from the peer that gave the manifest, which is left only if it is late. One that is slow but in time keeps the whole assembly.
Giving each large page a holder of its own would cure that.

It still fails on f7e1ea2f: the node has 2.1 MB after two minutes, has finished no assembly, and is level 14 s after the liars stop.
