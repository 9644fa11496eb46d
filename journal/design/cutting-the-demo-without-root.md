# Cutting the demo's links without root

The demo has to cut nodes off, for a user with no root, while a browser still reaches both sides.

| Way | Why not |
|---|---|
| Pause the processes | A paused node can't show that it is cut off, or hold a proposal pending. |
| The lab's private namespace and firewall | The browser is outside it, and it needs nftables and user namespaces. |
| A switch in the node that drops packets | It would ship to every platform. |

Only the fourth was built: the roster lists the sockets of a small UDP relay in the demo, and the
nodes are unmodified. The relay also adds a satellite's 600 ms, so that *pending* lasts long enough
to be seen. It does not limit rates or lose packets, so take no figures from it.

In one run as `nobody`, 13 nodes were live after 6 s and the whole story had been told after 57 s.
The longest scene was the 23 s that the cut-off side took to say so.

Ports were first chosen by checking that they were free. Two demos started at once both chose the
same, and one lost a node. Now a demo holds one port for its life, as a claim on the rest.
