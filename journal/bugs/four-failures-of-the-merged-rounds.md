# Four failures in the first whole run of the merged rounds

All were on b860cc38. Only the last changed a test.

- **History came back empty, with no gap, after an upgrade to a later disk format** (`a_node_keeps_all_that_it_saved_through_an_upgrade_and_back`). The new index read each record's author from its stored bytes, untranslated.
  No released format is affected, since format 8's observed records need no translation. It now translates first.
- **A guest's lone proposal took 7.0 s and not 4.8** (`a_lone_proposal_in_an_idle_fleet…`). A trace showed it reach its host 0.9 s late, as a lost packet would. In an idle fleet it now goes to a second neighbour too.
  The trace also showed a round with no head, since both who stood were guests and came late. **That is not mended**, and the test, of four proposals, can still meet it.
- **The OPC UA bridge lost a session with a server that has no clock** (`opcua_server_with_no_clock`), for the third time. The library renews the channel before every request if its token has no date. The bridge now dates such a token,
  and a run of that case had one token in its first 15 s. That those renewals lost the session is our reading, and was not shown.
- **`a_fleet_that_loses_power_once_it_votes_again…` could not be played.** It has twelve tries to cut the power at one moment, and missed with all, on a crowded machine. Its twin hit it in the same run. We first put that down to luck, and it missed again in the next run.
  We think that the later tries were in step with the rounds, and so all alike. Each now first lets up to two rounds pass. Nothing else changed, and a second reader found it as strict.
  Sixteen runs of the pair then held, in 59 to 115 s. A try takes some 44 s, so most seem to have hit at the second, but the tries were not logged.
