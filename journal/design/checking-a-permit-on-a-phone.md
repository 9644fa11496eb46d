# Checking a permit on a phone

**The problem.** A permit is for the moment when no node answers. The command checks one with no network, but nobody on a
ladder has the command.

**The options.** Only the last was built, so the others have no figures.

| | For | Against |
|---|---|---|
| Post the code to a node | No second checker | It needs the network, and then one might as well ask what stands now |
| The ledger's own check, as WebAssembly | One checker, and it follows changes of roster | The console would need a second toolchain and a build step, with `blst`'s C compiled for it |
| Read the code in JavaScript, with libraries for the hash and the curve | No build step. The libraries are 130 KiB, with the QR reader | A second reader of the format, which can drift from the first |

The last was chosen. A certificate is plain BLS, so a library that shares nothing with `blst` can check it, which is itself
worth knowing. Against drift, the browser test has real nodes make the permit, kills them all, and has a second browser
check it from a picture. It also changes the code at every 23rd character, and makes the signers too light.

**What it gave up.** The page does not follow changes of roster from genesis. It keeps the keys that its node gave it, for the
last eight epochs that it saw, and says *Can't tell* of any other. That trusts the node, but so does running a page that the node served.
The command, with a genesis file, trusts no node.

**Only the checker is cached.** Its service worker's scope leaves the console out, so no cache can make an old view look current.

**Not tried:** a real camera, a real authenticator, any browser but Chromium, or a fleet of more than four. So of the three
forms that a set of signers can take, the test reaches only the bitmap.
