# relay-2: an OPC UA source with thousands of bad variables was not followed

**How it showed.** With 3,000, its session ended again and again. A tester of [feeds-5](feeds-5-what-an-opc-ua-server-says-beside-a-value.md)'s fix found it, on real processes, and also that a folder of over 1,000 had never been followed.

**Cause.** That fix made each a null, at three requests apiece on the session's thread. And the library decodes no longer array unless it is told to.

**Fix.** They are marked in batches, with no read, and the look for keys that turn up later marks those bad too. An array may be as long as a source has nodes.

**Tests.** The cases `opcua_3000_bad_variables`, which is played on request, and `opcua_folder_of_1010`.

**Cost.** Each is marked once more, at the next look.
